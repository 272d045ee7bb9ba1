# L4: A node whose data directory was deleted stays ready

Recorded as a lead in the list of known bugs.

## Cause

The WAL's open files still sync after they are deleted, and the watchdog probes the directory only while no sync completes. The node acknowledged entries that a restart would not find, until a checkpoint failed.

## Fix

The watchdog reports `disk_stalled` while the directory's `identity` file is missing. The node then fails `/readyz`, resigns, and neither appends nor votes. The cost is five `stat` calls per second.
The deletion of other single files is not detected this way.

## Test

`NodeTest.isNotReadyWithoutItsDataDirectoryAlthoughItsOpenFilesSync`.
