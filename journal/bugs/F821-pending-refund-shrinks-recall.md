# F821: A pending refund shrank or refused a recall

It was found by a model acting as an independent tester. A refund of 999 waited for its approval and expired. A recall in that time could return only 1 of 1,000.

## Cause

The recall's amount subtracted the refund counter, which includes refunds in flight.

## Fix

From level 6, the amount includes them. The accept is still checked against the counter, which stays in memory while a recall is open, so the total cannot exceed the payment.

Waiting for the refund was rejected: it would delay a fraud recall by up to 25 s, and the payee's bank could prolong that. The cost is that an accept without `amount` gets 409 if the refund completes.

## Test

`RecallTest.returnsTheWholePaymentAfterAPendingRefundHasExpired`.
