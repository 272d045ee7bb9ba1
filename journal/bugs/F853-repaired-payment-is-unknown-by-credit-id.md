# F853: A repaired payment was unknown by the `ClrSysRef` of the platform's own camt.056

It was found by a model acting as an independent tester. The pacs.004 that answered the recall got `AG09`.

## Cause

The camt.056 has the id of the credit, but the record has that of the retry.

## Fix

An id without a record is read again with `GetRefundOriginal`, which knows both. Only a miss pays for that read.

## Test

`IsoLostRecordScenarioTest.findsARepairedPaymentByTheIdOfItsCredit`.
