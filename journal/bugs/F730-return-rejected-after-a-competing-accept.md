# F730: A pacs.004 was rejected because another had just accepted the recall

The first run of `verify` that sent pacs.004 messages found it. Two returns of different amounts raced for one open recall. The loser got `RJCT`, and a copy of the same message then got `ACSC` for a refund.
A bank that had sent both copies could thus book a rejection for money that had left.

## Cause

`PaymentReturnCall` started again if another request had decided the recall since its read. But if that request had accepted another amount, the shard answered with 409, which it passed on.

## Fix

That conflict restarts the call too, which then refunds.

## Test

`PaymentReturnTest.rejectsNoReturnBecauseAnotherAmountAcceptsTheRecallDuringThePause`, and P17 of `verify`.
