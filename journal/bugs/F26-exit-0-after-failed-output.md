# F26: Commands exited with 0 although their output was lost

Found by a model acting as an independent tester. With the standard output on a full volume, `operator token create` exited with 0, and a scripted rotation then revoked the only known admin token.

## Cause

`System.out` only sets a flag when a write fails, and nothing read it.

## Fix

`RootCommand.executeCommand` checks the flag for every command. The exit code is 4, because 1 promises that nothing changed.
`transfer events --follow` now also exits with 4 when its reader closes the pipe.

## Test

`LauncherIT.reportsUnknownOutcomeIfOutputCannotBeWritten`.
