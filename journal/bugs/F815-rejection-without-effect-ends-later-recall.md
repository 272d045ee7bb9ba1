# F815: A repeated camt.029 rejected a later recall

It was found by a model acting as an independent tester. The first copy arrived after its recall had expired. This was the remainder of [F624](F624-repeated-rejection-ends-later-recall.md).

## Cause

Only a recall that the message had ended stored its id.

## Fix

From level 6, the first copy binds its id to one recall, or stores its rejection. A camt.056 had the same fault: a copy of a rejected one opened a recall later. [The design](../message-outcomes-of-returns.md) has the options and the costs.

## Test

`IsoCopyScenarioTest.leavesALaterRecallOpenWhenARejectionWithoutEffectIsRepeated` and `opensNoRecallForACopyOfARejectedOrEndedOne`.
