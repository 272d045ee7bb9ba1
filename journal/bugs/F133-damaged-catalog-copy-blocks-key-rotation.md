# F133: A damaged copy of a catalog was not replaced

Suspected by a model that read the code, and confirmed by the test below. `archive reencrypt` needs `catalogs/<shard>`, and so failed until a node restarted.

## Cause

A node wrote the copy once for each set of former archives. The command is right to fail, because only the copy may name a former archive.

## Fix

The uploader replaces an unreadable copy when it lists its segments, every 5 minutes. That costs one read for each shard that has a former archive. The copy of a cluster that no longer runs must be deleted by hand.

## Test

`ArchiveSelectionTest.replacesADamagedCopyOfTheCatalog`.
