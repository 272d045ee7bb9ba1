# F85: After a forced recovery, one unavailable shard delays other holds and freezes

Found by a model acting as an independent tester. It is open, and is the cost of [F23's fix](F23-credited-transfer-is-compensated.md).

## How it shows

A recovery was forced, or two generations started, while another shard stays unavailable. Once a saga that pays that shard is overdue, no hold of its own shard is released. A freeze of its payer gets 503, and that
account can still pay. A group's leg waits for every shard.

## Cause

The log entry that fires timers cannot skip one, and a freeze compensates all of its account's undecided sagas in one step. Ending such a saga early could compensate a transfer that was credited.

## Left to try

Make the wait part of the replicated state, at a feature level, so that the timers and the freeze skip only the dependent sagas.

## Test

`ForcedRecoveryScenarioTest.releasesOtherHoldsAfterAForcedRecoveryWhileOneWaitsForAnUnreachableShard` is expected to fail.
