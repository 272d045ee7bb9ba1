# F210: `force-recovery` empties a shard whose move was not reverted

Found by a model acting as an independent tester. The fix of [F151](F151-forced-recovery-omits-source-of-move.md) was incomplete.

## How it showed

The destination of a move died after the switch, and the other four sites lost their disks. The source ran with the whole shard. The command exited with 0, and all 10 accounts of that shard were gone.

## Cause

Only the destination reverts a move. The command waited only while that node reported a recovery, and forced in every other case: with the destination down, after 15 s,
and between two reverts that wrote the same version of the map, of which one is overridden.

## Fix

The command reads the placement and state of every node. It waits while any of them lists a switched move whose source answers and whose shard is recovering. If the newest placements still do after twice
`--retry-timeout-s`, it refuses before it forces any node. That also covers a partial copy below level 4.

## Cost and limits

The command cannot compare the logs, so it also refuses if the destination's is the greater one. `--omit-move-sources` keeps that recovery possible without stopping the source, which can hold the last copy of another shard.
A node's `force-recovery` route has no such check. A source that does not answer counts as absent.

## Tests

`NodeRemovalTest.forcesNoRecoveryThatOmitsTheRunningSourceOfAMove` and `forcesARecoveryIfTheSourceOfAMoveIsStoppedOrOmitted`.
