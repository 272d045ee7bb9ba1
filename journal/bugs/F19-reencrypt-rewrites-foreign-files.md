# F19: `archive reencrypt` rewrote foreign files

It was found by a model acting as an independent tester. It encrypted a full backup in the archive's directory, which then did not restore. With a key file without `none`, any other file made it fail.

## Cause

It rewrote every listed key.

## Fix

It rewrites only the keys that `HistoryKeys` and `ObjectNames` recognize. A foreign directory that the user may not list still ends the command with an error.

## Test

`ContinuousBackupTest.reencryptsNoForeignFile`.
