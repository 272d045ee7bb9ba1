# F18: A key rotation missed the history in a former archive

It was found by a model acting as an independent tester. After a change of `archive_url` and the documented rotation, reads of older transfers got 424, because the former archive still had the removed key.

## Cause

`archive reencrypt` knew only the URL of its argument, and its success was the documented signal to remove the key.

## Fix

`ArchiveReencryption` reads the catalog in the footer of each shard's newest base, which names the former archives. It exits with 1 and names those that have history
under another key. An empty or unreachable former archive counts as retired only if the other archives have all history. An archive without a base fails too, because nothing names its
predecessors. A node that returns to an earlier `archive_url` uploads new bases, whose catalogs name the archives in between.

Rewriting the former archives in the same run was rejected: the catalogs in a copy of an archive name the original, so a rotation of the copy would have changed a running cluster's objects.

## Test

`ContinuousBackupTest.requiresOldKeysWhileAFormerArchiveHasHistoryUnderThem`.

## Second attempt

A gap in that fix was found by a model acting as an independent tester. `archive_url` went from A to B, the nodes restarted, and it returned to A. `archive reencrypt` then exited with 0
without naming B, and after the removal of the old key, 200 of 200 reads got 424.

Only a map in the node's memory recorded that it had left A. Without it, the uploader continued the old chain in A, whose base's catalog lacked B.

The uploader now compares two durable values: the shard's replicated catalog, and the catalog in the newest base. A base is due if the former has an archive that the latter lacks, or
later history in one. The map is gone. A shard with a former archive reads one more checkpoint footer at each listing of its chain. No format changes.

The test is `ShardUploaderTest.uploadsOneBaseAfterEachUseOfAnotherArchive`.

## Third attempt

The new base can take long: it waits for all but 512 MiB of the history, and for the node's other bases. With the bases held back on a real cluster, `archive reencrypt` exited with 0 after the return, and did not name B.

Every replica of a shard with a former archive now writes its catalog to `<cluster id>/catalogs/<shard>`, right after its node's marker and so within about a second of the change. The command also checks that
copy if it is newer than the base's. Older releases ignore the object. It costs each replica one read, and at most one write, per start and per change of the former archives' extent.

The tests are `ArchiveSelectionTest.namesTheArchiveInBetweenWithinASecondOfTheReturnWithoutAnUploader` and `ContinuousBackupTest.requiresOldKeysForAnArchiveThatWasUsedAfterTheNewestBase`.

## What remains

Until a node has written to A after the return, A has the same bytes as the archive of a cluster that stopped when it left A. The command must succeed for that one, as it must for a copy and for a former archive. So
no command that sees only A is right in both cases. Writing to A at the departure does not end this, because an outage of A is the usual reason to leave.
A model acting as an independent reviewer checked this argument against the code.
`ContinuousBackupTest.requiresOldKeysAlthoughNoNodeHasReachedTheArchiveSinceTheReturn` is expected to fail.
