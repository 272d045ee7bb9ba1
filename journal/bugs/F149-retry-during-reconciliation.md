# F149: A retry during a reconciliation pays a declined leg, or reports a paid leg as compensated

Suspected from the code by a model acting as a developer, and confirmed in engine tests by another. It was not reproduced on real processes.

## How it showed

A forced recovery lost a group, and the debit of a leg whose credit survived. The group was retried while that leg's shard was reconciling with the payee's shard, after a further recovery of the latter.

- If another leg was declined before that reconciliation ended, the paid leg was reported as `compensated`, and its debit stayed missing ([F79](F79-declined-retry-binds-the-key.md)).
- Otherwise the leg completed from the older credit without the mark of [F141](F141-adopted-leg-commits-retry.md). A forced recovery of the coordinator took it for a commit, and paid a leg that its bank declined.

## Cause

A retry cannot use a missing debit while findings may still change it, so the leg started as an ordinary one. A branch was deferred only for a peer that its shard awaited after its own recovery.

## Fix

From level 4, no leg starts while its shard is reconciling with the payee's and has an open missing debit with the leg's payee and amount. Another shard defers the branch until the reset of those channels.
The coordinator cannot defer its own branch, so it answers 429 without an effect. No format changes.

## Cost and limits

Such a group has no outcome, or is refused, until that reconciliation ends. That includes a new group with the same payee and amount. Until the upgrade is finalized, the bug remains.

## Tests

In `AwaitedGroupTest`: `doesNotCommitARetryBecauseOfALegThatStartedDuringAReconciliation` and `debitsACreditedLegOfARetryThatIsDeclinedDuringAReconciliation`.
Without the fix, 20 of the 300 seeds of `RandomGroupRecoveryTest.paysNoDeclinedLegOfARetryAndDebitsEveryCreditedOne` fail. With it, none of 3,000 did.
