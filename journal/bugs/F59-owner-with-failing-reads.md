# F59: An owner whose reads fail keeps its shard

Found by a model acting as an independent tester.

## How it showed

Every `pread` of the owner failed with EIO. It stayed `healthy`, and a retry at another site failed after 41 s.

## Cause

The owner must look up a key before it logs a write, and refuses the write if the lookup fails. That never changed its health, so the origin repeated the write at the same owner.
An owner with a damaged history range that is not indexed yet behaved alike.

## Fix

`StorageFaultReporter` tells consensus while lookups fail, and `StorageFaultDetector` makes the replica `slow`. If that lasts 1 s and more peers are healthy than slow or stalled, the owner becomes
`storage_stalled` for 30 s and transfers the shard. The origin then repeats the write at the next owner. Both states exist in 0.3.0.

The cost: such a write waits about 1.5 s. A follower looks up no keys, so the shard returns after 30 s and can move again. For the same reason, reads that fail in all five sites can move a shard twice in 30 s.

## Test

`LocalFaultScenarioTest.answersRetriesAtOtherSitesWhileTheOwnersReadsFail`. The unindexed range takes the same path, and has no test of its own.

## Second attempt

A model acting as an independent tester showed that the owner stayed `healthy` if each read failed only after 700 ms, because the report of 500 ms expired between two lookups.
From the second failure in a row, the report now also covers the duration of a lookup. `LocalFaultScenarioTest.movesTheShardOfAnOwnerWhoseReadsFailSlowly` shows it.
