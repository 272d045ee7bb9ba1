# F76: `export --participant ""` wrote every bank's data

Found by a model acting as an independent tester. An unset shell variable put all banks' transfers and keys into the file meant for one, with exit code 0.

## Cause

The client sent `participant=`, and the API documents an empty query value as absent. Other commands send the name in a batch line, where an empty one is refused.

## Fix

The command and `ExportQuery` refuse an empty name.

## Test

`ExportCommandTest.refusesAnEmptyParticipantInsteadOfExportingEveryBank`.
