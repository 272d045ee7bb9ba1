# F851: A pacs.004 without `RtrId` paid twice after its payment was repaired

It was found by a model acting as an independent tester. A forced recovery lost the payment's debit, and both banks repeated their messages.

## Cause

The key contained the id under which the payment was found, and the repair gave it another.

## Fix

The key of level 6 has no transfer id. The key of level 5 is looked up under the ids of both the credit and the retry.

## Test

`IsoLostRecordScenarioTest.returnsOnceIfAReturnWithoutAnIdIsRepeatedAfterTheRepairOfItsPayment`, at levels 5 and 6.
