# F105: `archive reencrypt` failed on pins of root and on foreign files

Suspected from the code by a model acting as an independent tester, and confirmed on a real cluster whose nodes ran as an unprivileged user.

## How it showed

The command exited with 1 at every attempt, so the rotation could not end, if the archive had a pin that `restore` had written as root, a foreign file `nodes/2024`, or a foreign directory that the user could not list.
With `none` in the key file, a foreign file with such a name was encrypted instead.

## Cause

Every name of the form of a marker was rewritten, and the listing of the whole store stopped at the first directory that denied access.

## Fix

A marker, a pin or an expired page is rewritten only if it is readable and empty. Nothing reads the content of the last two, and a node rewrites its own marker every 10 s.

The listing of a whole directory store omits denied directories. The command then lists `backup/` and the history of every cluster that a base or catalog names, so a denied directory of the archive itself still fails it.
That costs a second listing. The denied history of a cluster that has no base and no successor in the archive counts as foreign.

## Tests

`ContinuousBackupTest.reencryptsNoForeignFile`, and `DirectoryObjectStoreTest.omitsADeniedDirectoryOnlyFromTheListingOfTheWholeStore`, which root skips.
