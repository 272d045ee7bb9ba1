# F147: `force-recovery` omits its report if it loses its own token

Found by a model acting as an independent tester.

## How it showed

The recovery lost the rotation of the token that had forced it. The command printed neither the time since which controls must be repeated nor the valid tokens, and said that not every shard served.

## Cause

The report's reads got 401, and every failure counted as an unavailable shard.

## Fix and limits

After a 401, the command says that its token is lost, and reads the report with the token of `cluster.json`. If that is invalid too, it has no credential, and names the commands that show both.

## Test

`PartialForcedRecoveryTest.reportsLostControlsWithTheInitialTokenIfTheRecoveryLosesItsOwn`.
