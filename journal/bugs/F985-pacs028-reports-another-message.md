# F985: A pacs.028 reported the outcome of another message

It was found by a model acting as an independent tester. It got `ACSC` for a pacs.008 that had got `AM05` and for a rejected camt.056, and `RJCT` for a paid return without `RtrId` and for a paid recall that another followed.

## Cause

Outcomes are keyed by a message's content, which a pacs.028 lacks. So it reported the holder of the `TxId`, the latest recall, or the first transaction of the message.

## Fix

`StatusRecords` stores each decision under the message's id too. That precedes the execution of a return or a recall, and the answer to a rejected pacs.008. Without a record, a recall is reported only if the request has its key or id.

It costs a pacs.004 or camt.056 one more sequential commit and up to two records, and a rejected pacs.008 one of each. A pacs.008 that pays costs nothing more. The time was not measured.

| Option, rejected by reasoning | Why not |
|---|---|
| Reject each `OrgnlMsgId` other than the holder's | A copy in another message is paid. |
| Probe every position of the message | Up to 1,000 reads per request, and nothing for rejections. |
| Store the record after the execution | It would be missing after a crash, which is when a bank asks. |

A message of level 5 has no record, nor has an invalid transaction. A pacs.028 about such a pacs.008 still gets the status of its `TxId`'s holder.

## Tests

`IsoStatusScenarioTest`.
