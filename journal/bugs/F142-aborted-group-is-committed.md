# F142: An aborted group is committed after a forced recovery

Suspected by a model acting as an independent tester, and confirmed in an engine test.

## How it showed

A group was aborted, and another shard released its leg. A forced recovery lost the abort on the first payer's shard. The last approval then arrived before that other shard had reported,
and the group ended partly paid, as `lost_in_recovery`.

## Cause

The coordinator counted a vote that its lost decision had revoked. [F86's fix](F86-committed-group-is-aborted.md) deferred only aborts.

## Fix

From level 4, an older group does not commit while the shard of one of its payers is awaited. A reset of the channels also makes an undecided group wait for that peer's next report, which replaces its votes.
Each resumption evaluates the undecided groups again, because no report follows one without a loss.

## Cost

A group that has all its votes waits for an unavailable payer's shard, and expires if that returns after the deadline. Until the upgrade is finalized, the bug remains.

## Tests

In `AwaitedGroupTest`: `doesNotCommitAGroupWhoseAbortWasLost`. The other outcomes are guarded by `paysEveryLegOfAGroupWhoseAbortAndEndWereLost`, `commitsAtTheResumptionOfAChannelWithoutALoss` and
`commitsWhileOnlyAPayeeShardIsAwaited`.
