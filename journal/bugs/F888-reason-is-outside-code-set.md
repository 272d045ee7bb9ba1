# F888: A camt.056 carried codes outside its ISO code set

It was found by a model acting as an independent tester. The default `MS03` and a proprietary `9909` arrived in `Cd`.

## Cause

The writer took any four capitals or digits for an ISO code. The schemas do not list the external code sets, so no validation noticed it.

## Fix

`ReasonElement` has the set of each of the four reason elements, and any other code is written as `Prtry`. A code that ISO adds later is therefore proprietary until the table has it. Changing the stored default instead would have made a repetition across the upgrade differ from its recall.

## Test

`CodeTablesTest.writesOnlyTheCodesOfAMessagesOwnSetAsCd`.
