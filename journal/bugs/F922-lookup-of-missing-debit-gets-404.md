# F922: The lookup of a credited payment got the final 404

It was found by a model acting as an independent tester. A forced recovery lost the debits and some claims of 12 credited payments. Seven lookups of their transaction ids got 404 after the deadline, instead of 409.

## Cause

`TransactionLookup` ended at the shard of the id if that had no claim. The missing debit is on the payer's shard, under a hash of the key and an unknown account.

## Fix

From level 6, a lookup that finds no holder searches the shards that have had a generation, one page at a time (`FindMissingDebit`). A shard that lists a loss hashes the id with each account of the bank. A confirmed lookup gets 503 while the id's shard or one of those is reconciling.

## Options and wrong guesses

- The payer's shard cannot restore the claim, because no surviving record has the id's text.
- The first version compared each loss's payer, which a missing debit does not have.
- Answering every miss with 409 while any loss is listed would not let a retry find its account.

## Cost

Each miss takes one more local read, and after a generation one per recovered shard. While losses are listed, it takes one per 4,096 of the bank's accounts on those shards. We did not measure that at scale.

## Test

`MissingDebitLookupTest`.
