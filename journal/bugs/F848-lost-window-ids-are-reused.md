# F848: The ids of lost windows were used again without a mark

It was found by a model acting as an independent tester. After a restore, a close of the open window was followed by windows with the ids of lost ones and `recovered: false`. After the restore of a backup of 0.4.0, the first window had no mark, and the close that skips the lost ids was refused.

## Cause

Only the windows that exist at a recovery are marked. A backup of level 4 has none, and only a marked open window allows the skip.

## Test

The bug is open. `LostWindowTest` is expected to fail.
