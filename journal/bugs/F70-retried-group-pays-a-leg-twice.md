# F70: The retry of a lost group pays a leg twice

Found by a model acting as an independent tester.

## How it showed

A forced recovery lost a whole group on its coordinator, and only the commit on a second payer's shard. The credit of that leg survived. The bank's retry paid the leg again, and no loss was listed.

## Cause

The coordinator collects the legs that are past their commit once, when it reconciles. This leg was still `held` then, and its surviving credit completed it later. The same happened without a second
rollback: a branch that had learned of the commit only from another leg's credit paid its `held` leg when its channel resumed.

## Fix

From feature level 4, a shard that finds a loss in its channels with a coordinator records each leg that it pays for it (`UnconfirmedLegs`). A record ends when the coordinator shows that it has the group, or when the
branch closes without paying the leg. A retry's branch closes the lost branch, adopts the legs that are still recorded, and removes the records, so that the key can be used again once it has expired.

These options were compared by counterexample.

| Option | Why not |
|---|---|
| Answer the coordinator only after the payee's shard has reported | It needs no level, but three shards can wait for each other. |
| Let only a committed branch complete a leg from its credit | If the coordinator lost only the commit, the credited leg would expire. It also misses the second case. |
| Let the coordinator record the legs that are reported later | A retry can open its branch before that report arrives. |

## Cost and limits

A cluster of 0.3.0 has the bug until its upgrade is finalized. On a shard that has losses, opening a branch for another coordinator takes 100 lookups.

## Tests

In `GroupRecoveryTest`: `paysALegOnceWhoseCommitAndGroupWereLost`, in nine orders of the reconciliations and the retry, and `paysALegOnceThatACreditHasCommitted`.
`paysEveryLegOfAReusedKeyWhoseGroupSurvived` checks that no record outlives its purpose.
