# F883: A pacs.002 that named its payment by `MsgId` was refused

It was found by a model acting as an independent tester. The manual allowed it. A report with only a `GrpSts` got 400.

## Cause

The reader required `OrgnlTxId`, `OrgnlUETR` or `ClrSysRef`, and at least one transaction.

## Fix

An `OrgnlMsgId` that is a transfer id suffices. Such a group counts as one transaction of a pacs.002 that has no others, because each message of the platform has one payment.

## Test

`IsoReferenceScenarioTest.approvesAPaymentByItsMessageIdAlone`.
