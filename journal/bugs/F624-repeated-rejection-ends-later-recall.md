# F624: A repeated camt.029 rejects a later recall

It was found by a model acting as an independent tester, and is open. A bank rejects a recall, the requester opens another, and the first camt.029 arrives again. It rejects the second recall, which its sender has not decided. No money moves.

## Cause

A camt.029 names the payment, and `ReturnTranslator` rejects its latest recall. A rejected recall would have to store the message's id, as an accepted one stores the key of its pacs.004.

## Test

`IsoReturnProcessTest.leavesALaterRecallOpenWhenAnEarlierRejectionIsRepeated` is expected to fail.
