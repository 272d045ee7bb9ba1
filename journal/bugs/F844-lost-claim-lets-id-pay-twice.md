# F844: A lost claim let a transaction id pay twice

It was found by a model acting as an independent tester. After a forced recovery, another account paid again with 7 of 12 transaction ids whose payments had survived.

## Cause

A claim is on the shard of its id, and its transfer on that of the payer. The reconciliation compared only credits, so nothing rebuilt a lost claim.

## Test

The bug is open. `LostClaimTest.keepsTheIdOfASurvivingPayment` is expected to fail.
