# F990: A pacs.008 paid after a notice with `RJCT AB03`

It was found by a model acting as an independent tester. Its node was killed, and its saga expired without a claim. The debtor's IBAN then moved, and a copy paid.

## Cause

Only the request's worker claims the id of a saga that has ended unclaimed, or stores its outcome. The shard sent the notice without either.

## Fix

That of [F984](F984-paid-pacs008-gets-rjct-notice.md): such a saga sends no notice. The sender has had no answer, so it repeats the message, and that copy determines the outcome.
Letting the shard claim the id before the notice was rejected by reasoning, because it needs a new exchange between shards for a sender that retries anyway.

## Test

`MessageOutcomeTest.sendsNoNoticeOfAPaymentThatExpiresWithoutItsClaim`.
