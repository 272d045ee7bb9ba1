# F834: A duplicate that got RJCT AM05 paid later

It was found by a model acting as an independent tester. It reused a `TxId` of 23 hours before. Its debtor's IBAN was moved, and a copy arrived after the first payment's claim had expired.

## Cause

That of [F823](F823-retry-of-duplicate-after-alias-change.md). The same account had a twin: `idempotency_key_reused` stored nothing, so its copy paid once the first key had expired.

## Fix

Both outcomes are stored for `key_hours` from their own time, and block the claim of that message. Another message can reuse the id as before.

## Test

`MessageOutcomeTest.returnsADeclinedDuplicateAfterItsPayersAliasHasChanged` and `keepsTheRejectionOfAReusedIdAfterTheFirstPaymentsKeyHasExpired`.
