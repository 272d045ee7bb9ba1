# Readiness

## Problem

`/readyz` required that the node reach every shard. With one site down and two reboots, a third of the shards was blocked and all 12
running nodes failed the probe, so a load balancer would have stopped the other two thirds as well. The same probe paced rolling
restarts, which do need the strict meaning.

## Options

| Option | Why not |
|---|---|
| Ready if the node's own replicas serve | The intact hosts of a blocked shard fail it, although they route every other shard. |
| Ready with a majority, whatever the replicas do | A restarted node gets traffic while it catches up, and scripts that wait for `/readyz` would restart the next node too early. |
| **A local replica counts against the node only if another replica of that shard answers** | Chosen |

`/readyz?caught_up=true` keeps the earlier meaning. It is a parameter rather than a path, because a node of the earlier release gives
the same answer to it.

## Details that mattered

- A probe of a blocked shard takes 4 s to fail, longer than the 3 s grace of readiness. So each shard has its own probe, and counts as
  unavailable 2 s after its last answer instead of at a failure.
- Just after a start every shard looks unavailable. The 2 s therefore count only while the node reaches a majority.
- The control shard can be among the blocked ones. A node that has ever had current settings, or has a serving replica, stays ready.
  One that has neither would reject valid tokens, and is not ready.
- Load shedding was off while a node was not ready, so a blocked shard had also disabled it for the healthy ones.

A node cannot tell a shard that is blocked from one that only it cannot reach in any of five sites. It stays ready in both cases, as
long as one account shard answers.
