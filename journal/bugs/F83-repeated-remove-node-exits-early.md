# F83: A repeated `remove-node` exits before the copy has finished

Found by a model acting as an independent tester.

## Symptom

`remove-node` was interrupted after a shard's voter had switched. Its repetition exited with 0 and said to delete the data directory, while the destination was still copying. No loss was shown.

## Cause

The plan omits a shard whose voter has switched, and the command waited only for planned moves. `ClusterMapBuilder.removeNode` checked the voters, but not the sources of unfinished moves, whose replicas a blocked move returns to.

## Fix

The cluster refuses to remove such a source, and the command first waits for its moves. So the removal of a dead node now also waits for a re-replication that is in progress.

Tests: `NodeRemovalTest.waitsForTheCopyThatAnInterruptedCommandStarted` and `ClusterMapTest.refusesToRemoveTheSourceOfAnUnfinishedCopy`.

## Second attempt

A flaw of this fix was found by a model acting as an independent tester: if the destination died after the voter had switched, the repeated command never ended.
Only its destination ends a move, and the command waited without a timeout.

`remove-node` now fails if the destination of any move that it waits for has not answered for `--retry-timeout-s`. The node stays in the cluster, and the error says to start the destination or to run `move-shard`.
The command does not redirect the move itself: the new move would have the dead node as its source, which releases the replica of the node being removed before any copy has finished.

Cost: the command must be repeated after a longer restart of a destination. If it reaches no node's own address, as behind a load balancer, it waits without a timeout. `rebalance` and `move-shard` still wait for a destination to start.

Tests: `NodeRemovalTest.failsWithoutRemovingTheSourceIfTheDestinationOfItsCopyIsDead`, `keepsWaitingForADestinationWithinTheRetryTimeout` and `keepsWaitingIfOnlyALoadBalancerIsReachable`.
