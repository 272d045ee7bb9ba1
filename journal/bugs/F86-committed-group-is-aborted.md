# F86: A committed group is aborted after a forced recovery

Suspected by a model acting as an independent tester, and confirmed in the simulator and on real processes.

## How it showed

A group completed. A forced recovery then lost its commit on the first payer's shard, while another shard kept a completed leg. The group ended partly paid, as `lost_in_recovery`, although that shard reported the commit.

## Cause

- The owner's guard covered writes and timers only. A suspension, and another shard's abort request or report, arrive as messages, and decided the group at once.
- The report of a surviving leg changed only that leg's status. The guard ended with it, so the overdue first leg expired before the peer had answered the repeated opening of its branch.

## Fix

From level 4, the shard stores the peers that it awaits ([F85](F85-unreconciled-peer-delays-timers.md)). Every outcome of an older group passes through `DeferredAborts.selectOutcome`. A leg past its commit proves the commit.
An abort is stored until all shards of the group have reported, and excludes a new commit meanwhile. A branch likewise defers the abort of a leg until its payee's shard has reported.

The other messages that can compensate are a step's reply, which comes from the payee's shard and so follows its report, and the closing of a branch whose group was lost, whose retry pays the leg.

## Cost and limits

A suspension is confirmed only once those groups have ended. Until the upgrade is finalized, the bug remains. A group still ends partly paid if a shard has lost a leg's vote and that leg is overdue,
or if the commit is known only from the credit of another shard's leg, and the coordinator aborts before that shard has reported it.

## Tests

In `DeferredAbortScenarioTest`: `completesGroupWhoseCommitOnlyAnUnreachableShardKnows` and `abortsUncommittedGroupOnceItsShardsHaveReported`.

The two open cases are expected to fail in `CommittedGroupRecoveryTest`: `paysAnOverdueLegWhoseVoteWasLost` and `paysEveryLegOfAGroupWhoseCommitOnlyACreditShows`. Both pass with a deadline that the group does not reach.
No fix was tried. The first needs a leg to outlive its deadline at its timer, its replies and its verdicts until the coordinator has reported. The second needs the coordinator to wait until the group's other shards have reconciled with each other.
