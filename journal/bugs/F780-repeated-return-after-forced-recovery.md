# F780: A repeated pacs.004 returned its amount twice after a forced recovery

It was found by a model acting as an independent tester. A pacs.004 accepted a recall, and a forced recovery lost that accept while the credit survived on another shard. The recall then completed
with the credited amount. The bank repeated its message, as the manual asks, and that paid again: as a refund, or as the accept of a further recall. The total stayed within the original's amount.

On ten real nodes, 2 of 40 returns by pacs.004 paid twice, and none of 40 accepts in JSON.

## Cause

Only the accept stores the message's key in the recall. A credit has just the hash that all recalls of a payment share, so the repaired recall had no key.

## Fix

A recall whose accept was lost is marked as such, and any pacs.004 of its amount counts as that accept. So a different return of exactly that amount for the same payment gets `ACSC` and moves nothing; the manual says so.

| Other option | Why not |
|---|---|
| Put the key into the credit | It changes the channels' and the history's formats. |
| Reject such a message | The usual case, the repetition, would get `RJCT` for money that has moved. |
| Use the stored outcomes of level 6 | The same recovery can lose them, so a message without one may still be the repetition. |
| Give the lost accept to the first message that matches it | If two recalls of a payment lose equal accepts, only the newer is found, and the second repetition would pay again. |

If the whole recall was lost, a repetition before the payment's next recall still gets `RJCT`, and moves nothing.

## Test

`RecallRecoveryTest.returnsOnceIfAPaymentReturnThatLostItsDebitIsRepeated` and `returnsOnceIfAPaymentReturnRepairsItsRecall`. `paysAnotherReturnWithTheAmountOfALostAccept` is the expected failure.
