# F492: A 409 waits for all credits of its shard

It was found by a model acting as an independent tester, in the setup of [F490](F490-refunded-amount-waits-for-unrelated-credits.md). Another bank voided a hold that was not voidable, and whose payer shared the merchant's shard.
Its 409 `invalid_state` came after 13 s, when the paused shard had resumed. The same bank's valid requests were answered within 0.6 s.

## Cause

Some conflicts tell how a transfer has ended, such as an accept of another amount. A `Response.Problem` did not name its transfer in a field, so `SettlementDisclosure` held every `invalid_state` until all credits of the shard had committed.

## Fix

The problems of `SagaDecisions` carry the payer and the sequence of their transfer, and wait only for that credit. No other problem waits: a refund's or a recall's follows a read of the original, which has waited.

## Tests

`DisclosureScenarioTest.answersAConflictOfAnotherPayer` and `holdsAConflictThatRevealsTheCaptureOfAStalledCredit`.
