# F60: An owner with slow syncs refuses the other sites' transfers

Found by a model acting as an independent tester.

## How it showed

With every sync of one node delayed by 500 ms, that node kept its shards and answered the other sites' transfers with 429.

## Cause

No sync took the 2 s of a stall, but checkpoints fell behind, so the log filled its memory. An owner refuses writes for that, and for a backlog of history or index writes. Neither changed its health.

## Fix

Every replica reports a log memory that is three quarters full, or a backlog, as the storage fault of [F59](F59-owner-with-failing-reads.md). Followers report it too, so an owner can tell that its peers
share it, and then keeps the shard. For the first 3 s of a fault the owner lets the origin repeat a write instead of refusing it.

The cost: when the storage of all sites is behind, the first 429 for that comes up to 3 s later, and the replicas are `slow`, so they accept no transfer of leadership.

## Tests

`LocalFaultScenarioTest.refusesNoTransferOfOtherSitesWhileTheOwnersLogMemoryIsFull` and `keepsTheOwnerAndRefusesTransfersWhileTheLogMemoryOfAllSitesIsFull`.
