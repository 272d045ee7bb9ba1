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

A suspension is confirmed only once those groups have ended. Until the upgrade is finalized, the bug remains.

Tests, in `DeferredAbortScenarioTest`: `completesGroupWhoseCommitOnlyAnUnreachableShardKnows` and `abortsUncommittedGroupOnceItsShardsHaveReported`.

## Second attempt

Under load, one to seven groups of each run still ended partly paid. A leg that had lost its vote expired by itself, or the coordinator aborted before a payer's shard had found its leg's credit on a third shard.
Level 4 has three more rules.

| Rule | Why it is safe |
|---|---|
| A leg that may have voted in lost entries does not expire. It sends an `AbortRequest`, and ends by the decision. A freeze treats it alike. | That is how a leg that has voted ends. |
| The commit lets a leg that has not voted skip to its credit. | A group commits only with every vote, and a vote follows both approvals. No further evidence counts as a commit. |
| Before it aborts an older group, a recovered coordinator sends a `ReconciliationQuery` to each shard that pays a third one. That shard replies once it has reconciled with its payees' shards. | It only delays an abort. The reply follows the report of a credited leg in the same channel. |

A leg may have voted if its id precedes the forced generation, or if another shard coordinates it and its deadline is at most 85 s after that generation: the longest timeout plus the margin between two log times.

It costs two messages for each such group and payer's shard, and two lists in the checkpoint. A leg that may have voted keeps its hold while its coordinator is unavailable or waits for another shard of the group.

`CommittedGroupRecoveryTest` has the single cases. `RandomGroupRecoveryTest` rolls each shard back to a random step and resumes the channels in a random order. Without these rules 38 of its 300 seeds fail, and with them none of 5,000 did.

## Third attempt

A model acting as an independent reviewer showed that a committed leg which had lost its vote was refused for a restriction that followed the commit. Level 4 has two more rules.

| Rule | Why it is safe |
|---|---|
| The coordinator of a committed group repeats the opening as `OpenCommittedBranch`. A leg that starts from it ignores a freeze or suspension of its payer, holds its funds, and waits for the decision. | The commit proves the approvals and the payee's resolution. The check of the funds remains. |
| A leg that may have voted does not end when its payee is closed or suspended. It sends an `AbortRequest`, and ends by the decision. | The leg does not vote, so only an earlier commit pays it. |

It costs one message type. Both rules caused a bug. The second left an aborted leg without its reason ([F214](F214-refused-leg-has-no-reason.md)).
The first bypassed a freeze that preceded the commit ([F215](F215-restarted-leg-bypasses-freeze.md)), and was withdrawn for the operator's freeze and for a suspension.

In `CommittedGroupRecoveryTest`, `paysARestartedLegWhosePayeeWasClosedAfterTheCommit`, `paysARestartedLegToAClosedPayeeAfterTheCoordinatorHasLostTheCommit` and `paysAClosedPayeeOfALegThatLostItsVoteOnlyIfItsGroupIsCommitted` show it. It was not reproduced on real processes.

## Fourth attempt

Two cases that the third attempt left had expected failures. Level 4 has two more rules.

| Rule | Why it is safe |
|---|---|
| A leg that starts from `OpenCommittedBranch` ignores the status that its payer's participant has set, its limits and the shard's capacity. | A leg that kept its vote ignores them too, before and after the commit. The leg still counts against the daily limit. The coordinator has bounded the heap that its open groups use on that shard. |
| A leg's credit entry stores its group's number if the coordinator, the payer and the payee are on three shards. The reconciliation passes it to the missing debit. A leg that takes over a credit with its own group's number is not [marked as adopted](F141-adopted-leg-commits-retry.md), and its record has the `commit` step. | Only a committed group credits, and a retry has another number. With fewer than three shards, the credit survives only with its leg or with the commit, or the group is lost whole. |

The second rule decides the case in which only the credit of a wholly lost leg shows the commit, and the coordinator has an earlier generation. Two cheaper rules had failed:

- Counting every such credit as proof made four cases of `AwaitedGroupTest` pay a retry that its bank declines.
- The credit's time and the group's start come from two log times, and a delayed credit of the first attempt can follow the retry's start.

It costs one column in those credit entries, and one list in a reconciliation's report. All other entries keep their bytes. A limit or a participant's closure can be followed by the debit of a leg that had voted before it, as without a recovery.

The tests in `CommittedGroupRecoveryTest` are `paysARestartedLegWhosePayerItsParticipantHasRestricted` and these, which were seen to fail before: `paysARestartedLegThatExceedsALaterLimit`, `paysARestartedLegOnAShardWithoutCapacity`,
`paysEveryLegOfAPossibleRetryWhoseCommitOnlyAWhollyLostLegShows`, `commitsAPossibleRetryWhoseCreditedLegCannotBeDebited` and `commitsAPossibleRetryAgainAfterAnotherRecoveryOfItsCoordinator`.
With an earlier generation of the coordinator, the first test of `RandomGroupRecoveryTest` failed 16 of 5,000 seeds without the second rule, and none with it.
On real processes, that case ended partly paid in one run before the change, and fully paid in one after it. The first rule was not run on real processes.

## What remains

**A leg that lost its vote is refused.** If its reservation is lost and its payer lacks the funds, no order of events pays it without an overdraft (`doesNotOverdrawThePayerOfARestartedLeg`). The same holds for a held amount that would reach 2^56.

The operator's freeze or closure, or a suspension, also refuses a leg that was lost whole, because its shard cannot tell whether that preceded the commit; see [F215](F215-restarted-leg-bypasses-freeze.md).
`paysARestartedLegWhosePayerWasFrozenAfterTheCommit` is expected to fail.

If the coordinator has lost the commit too, it opens the branch as that of an undecided group. The leg then gets every check again, so a status, a suspension, a limit, a full shard or a bank that reverses its approval can refuse it.
Its shard cannot tell it from a leg that never started, and reserving regardless would debit a frozen account for such a leg. Delaying the opening until every shard of the group has reported was not built:
the opening is also how a payer's shard reports a surviving credit. `paysARestartedLegOfAFrozenPayerAfterTheCoordinatorHasLostTheCommit` is expected to fail.

**The only trace of the commit is a credit without a group number**, and the coordinator has an earlier generation. That is a credit from before the finalization, one that another recovery has repeated, or one whose missing debit the operator has begun to book.

In both cases the group says `lost_in_recovery`, and each leg's state is right.
