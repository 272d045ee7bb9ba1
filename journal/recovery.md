# Recovery of a replica with a lost or old disk

## Problem

A, B and C commit an entry. C loses its disk, and A and B are cut off. In plain Raft, C, D and E elect a leader without
the entry. Trusting the disk after a grace period only delays this. Also, an acknowledgement that C sent before the
loss can still be in flight, and complete a quorum after C has recovered without the entry.

## Decisions

The protocol is in [docs/consensus.md](../docs/internals/consensus.md#recovery). These choices came from reasoning about
counterexamples, not from measurements.

**Two rounds.** The disk cannot supply the new incarnation, so the first round learns the old one and the second
announces its successor. Only the second round's replies select the log, because only they follow the announcement.

**The node id is part of the incarnation.** Two nodes of one site may recover at once and must not choose the same
number. With that, moving a replica is an ordinary recovery: the voters are the five sites, and they never change. Joint
consensus was not needed. The price is that the group has four working voters during a move.

**A recovering replica pulls, and ignores the leader's appends.** After a total power failure there is no leader until
three replicas have recovered. With two sources, each could also truncate the other's entries. Every fetch reply states
the source's last entry; if that falls below the target, the source may have been rolled back, and the round restarts.

**The verdict is the first WAL record after a start, and covers all groups.** Storage reports an intact disk as soon as
one new record is synced and witnessed. With one record per group, a crash between them would end the other groups'
recoveries.

**A superseded node persists its verdict before the new incarnation vector.** In the other order, a crash between the
two records would let it vote under its replacement's incarnation.

## What failed

Seed 20 of the randomized test restarted a replica with a checkpoint at index 197 and a WAL that began after it. The
replica kept the entries beyond the gap and asked for a snapshot that reached them. The idle cluster never supplied one,
so the recovery never ended. A gap at startup now discards the log, counts as a loss, and copies whatever checkpoint
and log a peer has.

Recovering without every site is in [generations.md](generations.md).

## Limits

- If a peer supplies a snapshot older than the start of the local log, the replica keeps its log and votes, but applies
  nothing until some peer writes a newer checkpoint.
- The protocol is tested, not proved. [consensus.md](consensus.md) lists which broken rules the tests detect.
