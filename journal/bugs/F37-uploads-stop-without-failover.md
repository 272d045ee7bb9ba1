# F37: Uploads stopped although another site or archive worked

It was found by a model acting as an independent tester. A hung mount kept a new archive empty. No cut was logged if the owner of the control shard had no S3 endpoint. A site whose large downloads failed remained the uploader.

## Cause

A node's one upload thread waited for the hung mount without a timeout, so it never wrote the new archive's marker. `ContinuousBackup` advanced cuts only if it had opened the store.
`MonitoredStore` counted failed uploads, but not the reads that verify them.

## Fix

`TimeLimitedStore` runs the requests of a directory on its own threads, and fails one after 20 s without progress. Later requests fail at once for 60 s, or until the blocked one ends.
The cost is a change of threads per request and per 512 KiB read. A first version took three for each small read, and on overloaded cores a test's lookups then exceeded their 10 s. One upload thread per URL would not have sufficed, because checks, merges and deletions also read former archives.

Cuts advance whenever `archive_url` is set and writable. Failed reads and listings lower a node's access, unless the store answered that the object is missing or damaged.

## Test

`TimeLimitedStoreTest`, `UnopenableArchiveTest`, and the two tests of failed downloads in `MonitoredStoreTest`.
