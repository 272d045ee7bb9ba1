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

## A reboot during the announcement

With one site away, a reboot 150 to 350 ms after the switch blocked the shard. Two peers had stored the replacement's incarnation, and the
third could no longer confirm it. The replaced node returned with an intact disk, saw the higher incarnation and counted as lost.
These options were compared by counterexample.

| Option | Why not, or why |
|---|---|
| A third round, in which the replacement stores "about to vote" on three peers | Every recovery would need a quorum after its copy, which today it does not. |
| The replacement recovers with the source's statement as a third reply | It must also fetch entries that only the source has, and consensus has no links within a site. |
| The replacement voids its incarnation (chosen) | No new message or record. |

The replacement had chosen the source's counter plus 1. It now publishes the source's counter plus 2, with the source's node id. Only a
replica whose own incarnation is exactly two lower takes that as its own, so one that missed any other recovery still counts as lost. The move is
reverted only after the peers have stored that value, because a source that saw the void incarnation first would record a lost disk.

- Reverting needed the control shard, so a blocked move of the control shard could never end. That one change now spreads by gossip. Two
  maps of one version were already possible after a forced recovery, and their checksums decide.
- A destination that had finished its copy and then rebooted was reverted too, which deleted the newer of the two replicas. Only an
  unfinished copy is reverted now.
- A destination that restarted forgot which incarnation preceded its own, and could not void it. It now [stores that](bugs/K16-reboot-during-a-move.md).

## Moves that never switch

Simulator seeds 14 at `1689cdf3` and 473 at `153c0f68` ended with an unfinished move. Both had two drained replicas, and a move that was
accepted because its source was cut off. The source returned, and the switch then waited for an undrain. The first suspects, the retained replica
and the revert, were not involved. The destination now cancels such a move.

The search for other endless waits found a cycle: a move waited for a dead node of another site, whose re-replication waited for the move.
Re-replication now cancels a move that has not switched.
