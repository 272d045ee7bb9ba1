# F836: A paid return got `RJCT` after retention had deleted its payment

It was found by a model acting as an independent tester. The open recall of a deleted payment could not be accepted either. JSON requests worked.

## Cause

The translator read the payment before it ran the refund's route, which has its own search for that case.

## Fix

From level 6, a copy finds its stored outcome first. If a message names a transfer id that has no record, all shards are searched for its recall or its refund total, as for JSON. A first copy that names a deleted payment only by `TxId` still gets `AG09`, because its claim is deleted too.

## Test

`IsoLostRecordScenarioTest.answersReturnsAndRecallsOfADeletedPayment`, at levels 5 and 6.
