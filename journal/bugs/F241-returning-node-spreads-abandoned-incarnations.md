# F241: A node that returns after a forced recovery blocks every shard

Found by a model acting as an independent tester, on real processes. Release 0.3.0 has it too.

## How it showed

While site 2 was down, the hosts of sites 3 to 5 each rebooted twice. They later lost their disks, site 1 was absent, and the operator forced the recovery from site 2. The cluster served.
When site 1 returned with its disk, four sites listed every shard as blocked, until the operator forced a second recovery.

## Cause

A recovery announces the highest incarnation among its replies plus one. The survivor had missed the reboots, so the empty nodes announced 1, whereas the absent site remembered 2 for them.
`RaftReplica.observePeer` merged that vector, although it came from the abandoned generation. Each of the three took the higher incarnation for another node's, and counted its own disk as lost.

## Test

`AbandonedIncarnationTest`.
