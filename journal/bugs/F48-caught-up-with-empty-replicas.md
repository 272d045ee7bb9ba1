# F48: An added node that restarts empty reports `caught_up`

Found by a model acting as an independent tester.

## Symptom

`/readyz?caught_up=true` answered 200 for up to 60 ms while the node listed recovering shards.

## Cause

`HealthMonitor` checked the replicas that were open. Until its first map arrives such a node has none, so its samples passed and started the grace period. The map then put the node in service before the next sample.

## Fix

A sample checks the shards that the map assigns, and counts one without an open replica as unserved. A newly assigned shard ends the grace period, and the probe fails until a sample has included it.
A shard that is moving to the node is exempt, as before. The probe now scans the map's shards.

Test: `ReadinessProbeTest.nodeIsNotCaughtUpWhileItLacksAReplicaOfTheMap`.
