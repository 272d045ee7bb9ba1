# F890: A fee was accepted for an unknown currency

Found by a model acting as an independent tester. `PUT /v1/fees/EUE` succeeded, and payments in EUR stayed free.

## Cause

`PutFee` checked only the syntax.

## Fix

The route refuses a code outside ISO 4217 unless it is registered or already has a fee, which must remain changeable. A rule in the engine would have applied only from level 6. Such a code costs one more confirmed read.

## Test

`OperatorCommandsTest.setsAFeeOnlyInAKnownCurrency`.
