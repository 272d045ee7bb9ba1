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
