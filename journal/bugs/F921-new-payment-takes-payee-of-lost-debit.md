# F921: A new payment to an alias took the payee of a lost debit

It was found by a model acting as an independent tester. Two days after the operator had booked a missing debit, its transaction id was used again for the same amount to another bank's IBAN. The payment was `completed`, named the old payee, and moved nothing.

## Cause

`SagaStarter.startWithAliases` replaces the resolved payee with that of any missing debit with the same key hash and amount, because the alias can have moved before a retry. A loss stores no alias, and never expires.

## Fix

From level 6, `AliasRetry` decides what a payment is whose alias does not name the payee of a missing debit with its key and amount:

| Case | Result |
|---|---|
| The credit is within the key period | A retry, because no other payment may have that key |
| The request's `deadline` has passed | A retry, because a new payment would be refused |
| Its `deadline` is ahead | A new payment, because a deadline is at most one hour after the first attempt |
| The alias is at another bank than the payee, and has not moved within the key period | A new payment |
| Otherwise | 409 without an effect, which asks for `payee` instead of the alias |

| Other option | Why not |
|---|---|
| Store the alias's hash in the credit | It would decide every case, but adds 16 bytes to each credit and its entry, and old losses lack it. |
| Treat every request after the key period as new | The late retry of a moved alias would pay its holder twice. |
| Send the day of the alias's last change with its attestation | It narrows the last row, but changes a row of the data path that 0.5.0 decodes. |

None of these was built.

## Cost and limits

A retry after the key period, without a deadline, now gets 409 if its alias was moved or deleted. If the alias went to another bank over a key period ago, or was deleted and created there, that retry
pays the new account, as a late retry of any payment does, and the loss stays listed. A new payment with the same key, amount and payee still counts as the retry. Level 5 keeps the bug.

## Test

`ReusedKeyOfLossTest`. Without the fix, 8 of its 12 cases fail; the others are retries that must keep working.
