# Re-replication

## Problem

The shards of a dead machine kept four replicas until an operator acted, although its site had other nodes.

## Decisions

**The survivors decide, one shard each at a time.** A controller on the owner of the control shard would need every node's room and
liveness. A destination knows its own, and the compare-and-set of the cluster map already orders competing moves.

**Silence towards everybody.** If a node trusted only its own connections, two nodes with a broken link between them would take each
other's shards for ever. Gossip now lists the nodes of the receiver's site that the sender has heard. The count is in ticks and restarts
without a majority, so a node that was paused or cut off does not blame its neighbours when it returns.

**Three serving replicas instead of four.** An ordinary move demands four, because it gives up a working replica. With that rule, two
dead machines that share shards would block each other's replacement, in the case that needs it most. Three is what a recovery needs.
The move is recorded and switched in one change, so none is left waiting when the source returns.

**Room is calculated, not observed.** Used heap includes garbage, and a node without replicas has no sample to extrapolate from. The
destination asks a serving replica for its table and file sizes. CPU is not checked.

**Ten minutes.** A reboot or an upgrade should not cause a copy of a node's whole history over the WAN. The value is a judgement, not
a measurement. Shards do not move back by themselves, because a machine that keeps failing would cause a copy each time.

## What failed

- The first balancing rule let a node with an equal share wait for a second delay. The simulator split 16 replicas 10 to 6, since the
  wait ended while copies still ran. Now the emptiest node goes first, and the others proceed when it has taken nothing for 10 s: 8 to 8.
- With a delay of 3 s and the existing faults of at most 5 s, 3,000 random seeds re-replicated only 18 replicas. Runs with moves now
  include one long outage, which gave 142. Both series passed.

Re-replication of large shards, and at peak load, is not measured.
