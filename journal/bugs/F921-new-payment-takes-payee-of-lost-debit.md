# F921: A new payment to an alias took the payee of a lost debit

It was found by a model acting as an independent tester. Two days after the operator had booked a missing debit, its transaction id was used again for the same amount to another bank's IBAN. The payment was `completed`, named the old payee, and moved nothing.

## Cause

`SagaStarter.startWithAliases` replaces the resolved payee with that of any missing debit with the same key hash and amount, because the alias can have moved before a retry. A loss stores no alias, and never expires.

## Test

The bug is open. `ReusedKeyOfLossTest` is expected to fail.
