# F214: After a forced recovery, a leg with a closed payee ends as `group_failed`

Found by `verify --rounds 1 --seed 31`, with seven violations of "a group failed without a cause". It was a regression of [F86's third attempt](F86-committed-group-is-aborted.md) and is in no release.

## How it showed

Groups that started within 85 s of a forced recovery had a closed payee. Each had the reason `payee_closed`, but all of its legs had `group_failed`.

## Cause

A leg that may have lost its vote does not end when its payee refuses. It asks for an abort and ends by the decision, which has only `group_failed`. A new leg counts as such a leg until 85 s after its shard's recovery.

The simulator has the same check, but forces its recovery last, and then checks only the losses and that every group ends.

## Fix

The leg's shard stores the refusal until the leg ends, and an abort gives the leg that reason. A reset of the channels repeats the request, so the group no longer waits for its deadline then. It costs one list in a checkpoint of level 4.

The other requests of such a leg need nothing. An overdue one ends as `expired`, because the decision follows its deadline. After a freeze all legs can have `group_failed`, as they can without a recovery.

## Tests

In `CommittedGroupRecoveryTest`, `endsANewLegWithTheReasonOfItsClosedPayee` and `keepsTheRefusalOfALegInACheckpoint` failed before.
After the fix, one run of `verify --seed 31 --faults FORCED_RECOVERY --duration-s 120` passed, with three recoveries.
