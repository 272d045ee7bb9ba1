# F83: A repeated `remove-node` exits before the copy has finished

Found by a model acting as an independent tester.

## Symptom

`remove-node` was interrupted after a shard's voter had switched. Its repetition exited with 0 and said to delete the data directory, while the destination was still copying. No loss was shown.

## Cause

The plan omits a shard whose voter has switched, and the command waited only for planned moves. `ClusterMapBuilder.removeNode` checked the voters, but not the sources of unfinished moves, whose replicas a blocked move returns to.

## Fix

The cluster refuses to remove such a source, and the command first waits for its moves. So the removal of a dead node now also waits for a re-replication that is in progress.

Tests: `NodeRemovalTest.waitsForTheCopyThatAnInterruptedCommandStarted` and `ClusterMapTest.refusesToRemoveTheSourceOfAnUnfinishedCopy`.
