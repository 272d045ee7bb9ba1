# F848: The ids of lost windows were used again without a mark

It was found by a model acting as an independent tester. After a restore, a close of the open window was followed by windows with the ids of lost ones and `recovered: false`. After the restore of a backup of 0.4.0, the first window had no mark, and the close that skips the lost ids was refused.

## Cause

Only the windows that exist at a recovery are marked. A backup of level 4 has none, and only a marked open window allows the skip.

## Fix

From level 6, the close of a marked open window marks the next one too. Only a close that names a later id ends the marks, because only the operator knows which ids were used.
A restored cluster activates level 6 directly, and marks the first window if its backup had none.

| Other option | Why not |
|---|---|
| Refuse every close until one skips | A scheduled close would fail after each recovery, also if no window was lost. |
| Skip 1,024 ids at each recovery | A program that closes the next id would get an empty closed window, and leave the open one unsettled. |

## Cost and limits

The operator must skip at least one id after each recovery or restore, or all later windows have the mark. Until then a lost id is still used again, but with the mark.

## Tests

Both tests of `LostWindowTest` failed before the fix. Two tests of `WindowTest` and one of `BackupTest` expected an unmarked window without a skip, which was this bug. They now expect the mark, or skip first.
