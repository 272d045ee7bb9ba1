# F816: An ISO 20022 bank could not answer a JSON payment by its `TxId`

It was found by a model acting as an independent tester. The verdict of the tutorial got `AG09`, and the payment expired.

## Cause

A payment without a transaction id is delivered with its transfer id as `TxId`, but the lookup searched only the claims.

## Fix

A `TxId` that is a transfer id is read as one, if that transfer was delivered with it.

Stopping there was the first plan. But the payer's bank could then give a small payment the id of a large one as its `TxId`, and have the large one approved. So the claims are searched too, and two waiting payments with one `TxId` are refused. That costs one more read.

## Test

`IsoReferenceScenarioTest.findsAJsonPaymentByTheTxIdThatItsPayeesBankReceived` and `approvesNoJsonPaymentWhoseIdIsTheTxIdOfAnotherPayment`.
