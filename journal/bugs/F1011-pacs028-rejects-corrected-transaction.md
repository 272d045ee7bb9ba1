# F1011: A pacs.028 got `RJCT` for a corrected return or recall

It was found by a model acting as an independent tester. A pacs.004 or camt.056 with a mistyped `OrgnlTxId` got `AG09`, and then took effect in a corrected form with the same `MsgId` and `RtrId` or `CxlId`. A pacs.028 with the correct reference got `RJCT AG09`.

## Cause

The first status record of a name stays, and `StatusRequestTranslator` applied a rejection without a payment to every payment.

## Fix

After such a rejection it reads the message's record for the named payment. If there is one, it reports the return or the recall that has the requested id as its key.
That costs one to three more sequential lookups, only for a pacs.028 about such a rejection. The time was not measured. No stored format changes.

| Option, rejected by reasoning | Why not |
|---|---|
| Report the message's record for the payment | It can belong to another transaction of that message. |
| Look up the id alone | A correction in another message would turn the rejected message's status into `ACSC`. |
| Store a record per id and payment | It is exact, but costs every return and recall a third record. |

The fix is not exact if the message has another transaction for the same payment. If that one came first and was rejected, or was another recall, the corrected one still gets the first form's `RJCT`.
If it was bound to the payment, a return that another message has corrected is reported for this message too. Both follow from the code, and have not been reproduced.

## Tests

`IsoStatusScenarioTest`: `reportsAReturnWhoseReferenceWasCorrected` and `reportsARecallWhoseReferenceWasCorrected` fail without the fix. `reportsARejectionThatItsOwnMessageHasNotCorrected` excludes the first two options.
