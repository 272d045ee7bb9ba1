# F203: A node with an old key overwrote the copy of a catalog

Found by a model acting as an independent tester. A node was down during a key rotation and started with its old key file. `archive reencrypt` then failed until the uploader replaced the copy, after 261 s.

## Cause

Every replica wrote `catalogs/<shard>` without checking its access, and took a copy under an unknown key for a damaged one.

## Fix

A node whose access is `NONE` does not write the copy. After a change of `archive_url`, the copy therefore waits until a node has read most markers, which takes a probe and one more second.

## Test

`ArchiveSelectionTest.writesNoCopyOfTheCatalogWithoutAccess`.
