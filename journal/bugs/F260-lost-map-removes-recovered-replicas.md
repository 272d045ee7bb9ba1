# F260: A returning node's lost map removes the recovered replicas

Found by a model acting as an independent tester, on real processes.

## How it showed

While s2n1 was down, its shards were re-replicated to s2n2. Three disks were lost, s1 and s5 were absent, and the operator forced the recovery from s2n1's old disk. Nobody changed the map afterwards.
When s1n1 returned, all nodes adopted its lost map, s2n1 removed its replicas, and every shard was blocked. If three sites had moved their replicas, the abandoned generation served again, without the writes since the recovery.

## Cause

The fix of [F244](F244-absent-node-reverts-cluster-map.md) advanced the map's version only at the next change. Until then, a lost map had the higher version.

## Fix

A node that receives `force-recovery` commits the unchanged map as soon as the control shard serves, in `RecoveredMapCommitter`. It stops when its commit is confirmed, or when it sees that of another node.
Like any change, this starts from the node's newest map, which includes those of the nodes that take part in the recovery. A change that loses its compare-and-set to such a commit runs again, with all its checks.

The trigger is the command, not the jump of the settings version, because a reboot without one site jumps too and loses no map. No format or apply rule changes.

## What remains

A node of 0.3.0 does not commit the map, and levels 1 and 2 have no jump. See also [F261](F261-lost-map-before-the-recovered-commit.md).

## Cost

A forced recovery adds a version of the map. Lost changes that only absent nodes hold, such as an added node, are no longer adopted, and the operator repeats them.

## Tests

`LostClusterMapScenarioTest.rejectsTheLostMapIfNoChangeFollowedTheRecovery` and `keepsTheLostMapOfANodeThatTakesPartInTheRecovery` fail without the fix. They replace two tests that expected a returning node's lost map to be adopted.

## Since 0.5.0

Ended by [the recovery id](../recovery-identity.md). The plan contains the map, and `RecoveredMapCommitter` is deleted.
