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
