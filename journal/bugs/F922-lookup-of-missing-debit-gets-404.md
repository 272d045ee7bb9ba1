# F922: The lookup of a credited payment got the final 404

It was found by a model acting as an independent tester. A forced recovery lost the debits and some claims of 12 credited payments. Seven lookups of their transaction ids got 404 after the deadline, instead of 409.

## Cause

`TransactionLookup` ends at the shard of the id if that has no claim. The missing debit is on the payer's shard, under a hash of the key and an unknown account.

## Test

The bug is open. `LostClaimTest.reportsTheMissingDebitOfALostId` is expected to fail.
