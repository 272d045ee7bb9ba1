# F843: A recall returned a refunded payment again

It was found by a model acting as an independent tester. A payment's missing debit was retried, and the payment was refunded in full. After 92 days, a recall returned it again.

## Cause

The refunds of a retried payment are counted under its lost id. The `RETRIED` loss that links the two ids was deleted after 91 days, when refunds end, but recalls last 398 days.

## Fix

From level 6, that loss never expires. A retention of 399 days was rejected, because `refunded_amount` is read through the same link for as long as the history has the payment.

## Cost and limits

Each retried debit keeps one row in a scratch table, and later payments of its shard make one lookup there, as after a booked loss. This was not measured.
A link that level 5 has deleted, over 91 days after the shard's last repair, cannot be rebuilt.

## Test

`RepairedPaymentRecallTest` opened a recall of the whole amount before the fix. It also covers a repair at level 5 that precedes the finalization.
