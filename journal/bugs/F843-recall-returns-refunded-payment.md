# F843: A recall returned a refunded payment again

It was found by a model acting as an independent tester. A payment's missing debit was retried, and the payment was refunded in full. After 92 days, a recall returned it again.

## Cause

The refunds of a retried payment are counted under its lost id. The `RETRIED` loss that links the two ids was deleted after 91 days, when refunds end, but recalls last 398 days.

## Test

The bug is open. `RepairedPaymentRecallTest` is expected to fail.
