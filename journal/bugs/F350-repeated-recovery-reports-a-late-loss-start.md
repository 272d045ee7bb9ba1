# F350: A repeated forced recovery reports too late a time for the lost controls

Found by a model acting as an independent tester.

## How it showed

With two nodes per site, a participant was killed while it restarted. Three of four shards started the generation, and lost their writes after 09:48:06. The command exited with 4.
Its repetition told the operator to repeat the freezes, closures and limits since 09:48:23, so one from the 17 s between would have stayed undone. Without the interruption, the time was right.
In another run the recovery finished after the command had exited with 4, and the repetition printed only `has no blocked recovery`.

## Cause

The command took the latest gap in the audit of each shard that its own plan listed as blocked. A shard that has started the interrupted generation is no longer blocked, and its latest gap is that of the repetition.

## Fix

The recovery's identity has the earliest log end among its blocked shards, and a repetition inherits that of the pending recoveries that it replaces. The command prints it, also if nothing is blocked any more, and no longer reads the audit.
The time is too early if the nodes of the old id resumed before the repetition, because then nothing was lost.

Selecting the audit's gaps by the pending generation would need no stored field. But a generation can be ahead of log time, and a second repetition does not know the first generation.

## Test

`RecoveryIdentityScenarioTest.keepsTheLossStartOfAnInterruptedRecovery` and `omitsTheLossStartOfAnEstablishedRecovery`, and `PartialForcedRecoveryTest.printsTheLossStartOfARecoveryThatFinishedBeforeTheRepetition`.
