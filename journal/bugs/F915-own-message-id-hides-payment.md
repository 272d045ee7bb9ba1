# F915: A completed payment got `AG09` if its sender's `MsgId` had the form of a transfer id

It was found by a model acting as an independent tester. The pacs.028 and the camt.056 had the right `OrgnlTxId`.

## Cause

Any such `OrgnlMsgId` was taken for the platform's, and nothing else was tried.

## Fix

If the sender can be the author of that message, a miss repeats the search without it. Ignoring it at once was rejected, because the payee's bank sends a pacs.028 with the platform's id in the same form.

## Test

`IsoReferenceScenarioTest.findsAPaymentWhoseSendersMessageIdHasTheFormOfATransferId`.
