# F85: After a forced recovery, one unavailable shard delays other holds and freezes

Found by a model acting as an independent tester. It was the cost of [F23's fix](F23-credited-transfer-is-compensated.md).

## How it shows

A recovery was forced, or two generations started, while another shard stays unavailable. Once a saga that pays that shard is overdue, no hold of its own shard is released. A freeze of its payer gets 503, and that
account can still pay. A group's leg waits for every shard.

## Cause

The log entry that fires timers cannot skip one, and a freeze compensates all of its account's undecided sagas in one step. Ending such a saga early could compensate a transfer that was credited.

## Fix

From level 4, `AwaitedPeers` makes the wait replicated state. A forced generation adds every account shard, a resumption removes one, and any other generation changes nothing. The activation of the level adds the peers that
the owner awaited until then.

- An overdue saga that depends on an awaited peer loses its timer, and gets it back at the resumption. All other timers fire.
- A freeze applies at once. Its abort of a dependent saga is stored, and is applied at the resumption unless the saga was credited.
- A leg depends on the shards of its group, or outside the coordinator's shard on that shard and its payee's.

The state starts from the channels and not from the jump of the epoch, because a restore jumps without a reconciliation that would end the wait.

## Cost and limits

Each resumption of an awaited peer scans the sagas once. A transfer that was credited in lost entries completes after the freeze of its payer, as one that is `crediting` does. A release of a participant's holds still gets 503 if one
of them depends on an awaited peer. Until the upgrade is finalized, the bug remains.

## Tests

`ForcedRecoveryScenarioTest.releasesOtherHoldsAfterAForcedRecoveryWhileOneWaitsForAnUnreachableShard`. In `DeferredAbortScenarioTest`: `freezesAccountWhoseTransferAwaitsAnUnreachableShard`,
`expiresGroupWithoutAnAccountOnAnUnreachableShard` and `completesHoldWhoseAcceptanceWasLostAtLevel3`.

## Regression

A model acting as an independent tester found that `sagaledger_hold_overdue_seconds` stayed 0 for a hold that waited for a peer, so `SagaledgerHoldOverdue` could not fire. The metric was the first timer, and that hold has none.
`SagaTable` now also keeps the deadlines of the stopped timers, and rebuilds them from a checkpoint.

Test: `ForcedRecoveryScenarioTest.reportsTheDeadlineOfAHoldThatWaitsForAnUnreachableShard`.

## Since 0.5.0

Every shard takes part in a [forced recovery](../recovery-identity.md), so none is unavailable at its start. If one fails before it has reported, the others admit no write and fire no timer until it returns. That was [F849](F849-recovery-blocks-all-writes.md), and 0.6.0 restores this fix and its tests.
