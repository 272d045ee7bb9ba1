# F106: `backup` refused a new volume

Suspected from the code by a model acting as an independent tester, and confirmed on a real cluster: `--output` on a directory with only `lost+found` exited with 2 and "is not empty".

## Cause and fix

The check counted that entry, which the data directory's own check ignores. `LocalFileSystem.isEmptyDirectory` ignores it for `backup`, and for the data directory of an added node, which had the same check.

## Test

`BackupTest` writes its backup to such a directory.
