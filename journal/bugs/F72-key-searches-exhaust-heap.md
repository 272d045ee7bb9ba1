# F72: Concurrent key searches stopped a node

Found by a model acting as an independent tester. One batch of 3,000 searches with a `viewer` token exhausted a heap of 1 GiB. The Java client then failed over, and stopped four nodes.

## Cause

Each search prepared 1,024 lookups per shard before it waited in `BulkReadQueue`, and no budget counted them.

## Fix

A search prepares its lookups when its turn comes, so a replica has those of one search per participant.

## Test

`KeySearchTest.queuedSearchHoldsNoMemoryPerAccount`.
