# F624: A repeated camt.029 rejects a later recall

It was found by a model acting as an independent tester. A bank rejected a recall, the requester opened another, and the first camt.029 arrived again. It rejected the second recall, which its sender had not decided. No money moved.

## Cause

A camt.029 names the payment, and `ReturnTranslator` rejected its latest recall.

## Fix

A rejected recall stores the `CxlStsId`, or else the id of the message, where an accepted one stores the key of its pacs.004. A repetition is answered with that recall.

A camt.029 that has rejected nothing, because it was lost or its recall had ended, left no trace; that was [F815](F815-rejection-without-effect-ends-later-recall.md).

## Test

`IsoReturnProcessTest.leavesALaterRecallOpenWhenAnEarlierRejectionIsRepeated`.
