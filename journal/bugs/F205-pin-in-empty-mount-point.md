# F205: `restore` pinned history in an empty mount point

Suspected from the code by a model acting as an independent tester, and confirmed by the test below. On a host without the archive's mount, `restore --backup` succeeded without a warning if it needed no archived key. The source did not see the pins, and could delete history that the new cluster refers to.

## Cause

An upload to a directory creates the missing directories.

## Fix

`restore` writes no pin to an archive that has no object of the source, and prints its warning that the history is not pinned. A retired and emptied archive causes that warning too.

## Test

`RestoredHistoryTest.warnsAndWritesNoPinToAnEmptyMountPoint`.
