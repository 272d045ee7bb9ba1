# F625: A pacs.002 decided a payment although its `OrgnlTxId` named another

It was found by a model acting as an independent tester. The payee's bank sent `ACCP` with the `ClrSysRef` of a waiting payment and a different `OrgnlTxId`, and that payment completed. The other messages get `AG09` for such a contradiction.
It needs a faulty message of the bank that may decide the payment.

## Cause

A verdict with the platform's id was submitted without reading the payment.

## Fix

That read would add a round trip between sites to each payment, so `SubmitVerdict` carries the `TxId`, and the shard compares it. Its cost was not measured.

## Test

`IsoProcessTest.refusesAVerdictWhoseTxIdContradictsItsClearingReference`.
