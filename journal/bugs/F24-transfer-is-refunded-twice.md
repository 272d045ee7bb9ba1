# F24: A transfer is refunded twice after a forced recovery

Found by a model acting as an independent tester.

## How it showed

A full refund of 500 lost its debit, and its credit survived. The bank sent another refund with a new key, and then retried the first. The customer received 1,000.

## Cause

The refunder's shard keeps the total of an original's refunds, and lost it together with the debit. The surviving credit does not name the original, so the
reconciliation cannot restore the total. A refund could also start before the refunder's shard had learned of the credit, because the two shards resume independently.

## Fix

The owner refuses a refund with 409 while its payee has a credit from this shard that lost its debit, follows the original and does not exceed it. The retry of
that credit's transfer passes, and adds to the total. A loss that the operator has booked still counts, because booking does not tell which original it refunded.
Refunds also wait until their shard has reconciled with the payee's. Both refusals precede the log, so they need no feature level.

Counting the candidates against the original's amount would refuse less, but the owner cannot see the refunds that it has admitted and not yet applied.

## Cost

A lost debit that was no refund blocks the refunds of earlier transfers to the same account, by payers on the same shard, until it is retried. If it never is, those
refunds must be sent as transfers. The loss table has a second memory-mapped index, by payee.

## Tests

In `ForcedRecoveryScenarioTest`: `refusesOtherRefundsUntilTheRefundThatLostItsDebitIsRetried` and `delaysRefundUntilItsShardHasReconciledWithThePayees`.
