# F64: A batch of multi-account reads does not finish

Found by a model acting as an independent tester.

## Symptom

A batch of 1,000 reads of 1,000 accounts on 60 shards did not finish in 75 s on an idle cluster. In batches of 50 it did.

## Cause

All lines started at once, and exceeded the participant's share of open cuts and memory. A cut that one shard refused kept its registrations
at the others for 8 s, and the retries took every unit that became free, so hardly any cut got all of its shards.

## Fix

`CutCoordinator` cancels the registrations of a failed round, with a capture of cut 0, which every release answers by removing the query.
`FanOutQueue` starts only as many reads of a participant as make 2,048 shard requests, and at most 256, per event loop.

Cost: further reads of that participant wait instead of getting 429.

## Tests

`FanOutTest.boundsTheShardRequestsOfOneParticipantAndFinishesItsBatch` and `ReadScenarioTest.releasesTheRegistrationsOfACutThatOneShardRefuses`.

## Second attempt

A model acting as an independent tester found two faults in that fix.

- Three batches of 20,000 `get_positions` lines had no result in 35 s, and half of the bank's own transfers got 429. Each route had to ask for
  `FanOutQueue` itself, and the reports, audits, key searches, audit log pages and details of entries did not. A batch also started lines until they
  had reserved the caller's memory.
- A viewer's batch left an admin's read of two accounts without a response for over 60 s. The queue was FIFO and had no timeout, and all operator
  tokens share it.

Every `CutQuery` and every `RouteCall.submitRequests` of several reads now enters the queue. The queue serves HTTP requests round-robin. An operation
gets 429 after 10 s in it, unless it is a line of a batch that load only slows. Such a batch pauses while the caller's waiting lines would reserve over 12 MiB.

A page of exported balances listed its accounts before it waited in `BulkReadQueue`, as the key searches of F72 did. It now lists them afterwards.

Cost: the reports and key searches of one caller wait for each other, and the later lines of a paused batch wait too.

Tests: `FanOutTest.boundsEveryOperationOnSeveralShards`, `leavesTheMemoryOfTheCallerToOtherRequestsWhileABatchWaits`,
`startsASingleReadBeforeTheWaitingLinesOfABatch` and `refusesASingleReadAfterItsTimeoutButNoLineOfAFile`, and
`ExportTest.queuedBalancePageHoldsNoMemoryPerAccount`.
