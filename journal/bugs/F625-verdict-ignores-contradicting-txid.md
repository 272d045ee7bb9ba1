# F625: A pacs.002 decides a payment although its `OrgnlTxId` names another

It was found by a model acting as an independent tester, and is open. The payee's bank sent `ACCP` with the `ClrSysRef` of a waiting payment and a different `OrgnlTxId`, and that payment completed. The other messages get `AG09` for such a contradiction.
It needs a faulty message of the bank that may decide the payment.

## Cause

A verdict with the platform's id is submitted without reading the payment. That read would add a round trip between sites to each payment, so the verdict should carry the `TxId` for the shard to compare.

## Test

`IsoProcessTest.refusesAVerdictWhoseTxIdContradictsItsClearingReference` is expected to fail.
