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

It costs one message type. A confirmed freeze can be followed by the debit of a group that was committed before it. Under the second rule an aborted leg has the reason `group_failed`, and its group has the payee's reason. That includes new groups with a deadline at most 85 s after the recovery.
If a reset of the channels discards that request, the group expires at its deadline instead.

In `CommittedGroupRecoveryTest`, `paysARestartedLegWhosePayerWasFrozenAfterTheCommit`, `paysARestartedLegWhosePayeeWasClosedAfterTheCommit`, `paysARestartedLegToAClosedPayeeAfterTheCoordinatorHasLostTheCommit` and `paysAClosedPayeeOfALegThatLostItsVoteOnlyIfItsGroupIsCommitted` show it. It was not reproduced on real processes.

## What remains

**A leg that lost its vote is refused for another reason.** If its reservation is lost and its payer lacks the funds, no order of events pays it without an overdraft (`doesNotOverdrawThePayerOfARestartedLeg`).
The other refusals are a choice, and apply until the leg's shard has learned the commit:

- A leg that starts again is refused for a closed payer, a limit that it now exceeds, or a shard without capacity.
- If the coordinator has lost the commit too, such a leg is also refused for a frozen or suspended payer.
- A bank declines what it had approved.

`paysARestartedLegWhosePayerWasClosedAfterTheCommit` is expected to fail.

**The only trace of the commit is the credit of a wholly lost leg, and the coordinator has an earlier generation.** The group can then be the retry of one that this generation lost, and the credit that of the first attempt
([F141](F141-adopted-leg-commits-retry.md)). The coordinator never knew that attempt. The payer's shard has lost the leg's record, and a credit has its leg's key hash, which both attempts share, but no group id.

- Counting the credit as proof was tried. `paysEveryLegOfAPossibleRetryWhoseCommitOnlyAWhollyLostLegShows` then passes, and four cases of `AwaitedGroupTest` pay a retry that its bank declines.
- Comparing the credit's time with the group's start is no proof. They come from two log times that may differ by more than a group's timeout, and a delayed credit of the first attempt can follow the retry's start.
- A group id in each leg's credit entry would decide it. That changes the entry's format, its archive and the reconciliation's report, and was not built.

That test is expected to fail. In both cases the group says `lost_in_recovery`, and each leg's state is right.
