# F241: A node that returns after a forced recovery blocks every shard

Found by a model acting as an independent tester, on real processes. Release 0.3.0 has it too.

## How it showed

While site 2 was down, the hosts of sites 3 to 5 each rebooted twice. They later lost their disks, site 1 was absent, and the operator forced the recovery from site 2. The cluster served.
When site 1 returned with its disk, four sites listed every shard as blocked, until the operator forced a second recovery.

## Cause

A recovery announces the highest incarnation among its replies plus one. The survivor had missed the reboots, so the empty nodes announced 1, whereas the absent site remembered 2 for them.
`RaftReplica.observePeer` merged that vector, although it came from the abandoned generation. Each of the three took the higher incarnation for another node's, and counted its own disk as lost.

The same low incarnation hid a rollback: a copy of a disk from before the forced recovery had a higher incarnation than its site, and voted without a recovery if no witness exposed it.

## Fix

- A replica that has received the operator's command announces the wall time in milliseconds as its incarnation, or the next one if that is higher. Nodes of 0.3.0 see only a larger number.
- A replica ignores a summary of an older generation that has unknown incarnations. No message of that sender counts until it joins, and a fenced replica discards its vector. This protects
  the sites that received no command: the survivors, and an empty node that starts later. The comparison uses the newest generation of any peer, because a rebuilt replica has no lineage yet.

The second change alone passed the tester's script, but failed three of the tests: a returning replica that lacks nothing joins the generation, and then asserts its vector under it.

Two designs were rejected without being built:

- A replica that joins could replace its vector with the peer's. It would then forget announcements to which it has replied, on which the proof in `Recovery` depends.
- Every first recovery of a site after a forced generation could jump. A move could then not void its incarnation, because its predecessor recognises only two fixed increments.

[F242](F242-joining-node-supersedes-an-unforced-voter.md) remains.

## Test

`AbandonedIncarnationTest`. All six tests of this bug failed before the fix.

## Cost

The incarnation of a forced site takes 9 bytes instead of 1 to 4 in each envelope, summary and hard state. A replacement that announces after the command cannot void that incarnation, so if
its move is then reverted, the kept replica recovers as a lost one.

## Since 0.5.0

Ended by [the recovery id](../recovery-identity.md). No returning node brings an incarnation, so incarnations no longer jump to the wall time.
