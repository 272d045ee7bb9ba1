# F623: A recall could return what a refund under 0.1.0 had returned

Level 1 dropped a payment's refund total after 92 days, when no refund could follow. A recall may follow for 398 days, and took the missing total for 0, as did `refunded_amount`.
It was shown only with the state machine, whose time a test can advance.

## Fix

If a payment has no total and was 92 days old before level 1 ended on its payee's shard, its recall gets 409 and its `refunded_amount` is null. That includes payments without a refund.
The stored end of level 1 is that of its last saga, so a hold that outlasted the upgrade extends the affected period by up to 90 days.
Summing the refunds from the history would need a scan of 90 days of the shard, because no index has them.

## Test

`RecallAfterLevel1Test`.
