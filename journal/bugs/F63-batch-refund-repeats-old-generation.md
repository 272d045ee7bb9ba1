# F63: A batch's refund stalls for 30 s after a power loss

Found by a model acting as an independent tester.

## Symptom

After four sites rebooted, a batch with one refund hung for 30 s on an idle cluster and got 429, while single refunds succeeded.

## Cause

`RetryingSubmitter` repeated the refused `GetRefundTotal` unchanged. It carried the generation that the first read had seen before the
reconciliation, so it could never succeed. A `CreateRefund` with an outdated total had the same flaw.

## Fix

A refused refund restarts at the read of its original (`RouteCall.setRestartAction`). Its reads do not count as progress of the batch, so the
limit of 30 s still holds. Cost: each repetition takes two confirmed reads.

## Tests

`RefundCallTest.rereadsTheGenerationWhileABatchLineWaitsForAReconciliation`.
