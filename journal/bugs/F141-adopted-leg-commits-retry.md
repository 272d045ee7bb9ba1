# F141: A second forced recovery commits an undecided retry of a group

Suspected by a model acting as an independent tester, and confirmed in an engine test. It was a regression of [F86's fix](F86-committed-group-is-aborted.md) and is in no release.

## How it showed

A forced recovery lost a group, one of whose legs stayed paid. The group's retry was waiting for an approval when a second recovery was forced. It was committed, so the legs that had voted were paid
although the bank then declined the last one. No leg was paid without its own approval.

## Cause

`DeferredAborts` took every completed leg for proof of a lost commit, including one that the retry had adopted from the lost attempt.

## Fix

From level 4, a leg that is already completed when its group or branch starts has a mark in its `LegStatus`. A reconciliation reports such a leg in another state than those that passed the commit.
A marked leg is no proof, unless the group precedes all gaps of its shard and so cannot be a retry.

## Cost and limits

The mark is a reserved value of an existing field. A group that started after an earlier generation of its shard counts as a possible retry. If only the credit of a wholly lost leg shows its commit, the [group number in that credit](F86-committed-group-is-aborted.md#fourth-attempt) decides.
A retry that started before the upgrade was finalized has no marks.

## Tests

In `AwaitedGroupTest`: `doesNotCommitARetryBecauseOfAnAdoptedLeg` and `doesNotCommitARetryBecauseOfALegThatItsBranchAdopted`. `commitsAFirstAttemptWhoseLostLegKeptItsCredit` guards the exception.

## Second attempt

A model acting as an independent tester showed that the mark ended with its branch. A declined retry had ended, and a second recovery rolled its coordinator back to before that branch's report. The reconciliation then found the adopted leg
in the history as an ordinary one, and committed the retry. With [F86's second attempt](F86-committed-group-is-aborted.md), which no release has either, that also paid the declined leg: 12 to 140 of 400 in four runs.

A leg that repeats a missing or booked debit has no `commit` step in its record, and every other completed leg has one. From level 4 the reconciliation reports such a leg as adopted, and the coordinator stores it as completed with the mark,
so that a closed branch does not start it again. No format changes.

Test: `AwaitedGroupTest.doesNotCommitAnEndedRetryBecauseOfALegThatItsBranchAdopted`.
