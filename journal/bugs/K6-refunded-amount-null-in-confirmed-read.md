# K6: A confirmed read has no `refunded_amount`

Admitted in [the journal](../transfer-fields.md#refunded_amount) and the documents.

## Symptom

A confirmed read of a refunded transfer got 200 with `refunded_amount: null` if the payee's shard failed or refused the second read. The
checker accepted null in every read but the final ones, even without a fault.

## Cause

`TransferReadCall` turned every problem of the second read into null, so that an outage of one shard would not hide outcomes on the others.

## Fix

A confirmed read fails with that problem. A local read still shows the outcome with null, and so does any read once retention has deleted the
total. `RefundedAmountCheck` refuses null in a confirmed read.

Cost: while the payee's shard is unavailable, the confirmed read of a completed transfer that may have refunds gets 503.

Retries and events still have 0. They describe the transfer at its end, because a retry must return the original result.

## Tests

`TransferFieldsTest.failsAConfirmedReadIfThePayeesShardDoesNotAnswer` and `PaymentRuleChecksTest.detectsAConfirmedReadWithoutTheRefundedAmount`.
