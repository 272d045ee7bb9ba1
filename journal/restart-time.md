# The time of a restart

## Problem

After a total power loss, a node should be ready within 8 s with 14 M accounts, and within 20 s with 100 M. The log to replay was six times a checkpoint, so it grew with the accounts.

## Where the time went

Five nodes shared 20 cores and one disk of a busy host. Each had 20 shards, two workers, 14 M accounts and the ahead-of-time cache, and lost power after 95 s of `peak` at 20,000/s. The page cache was dropped.
On 6751f730 the last node was ready after 14.2, 11.6, 10.9 and 13.1 s, and once after 9.4 s without the cache.

| Phase of the second start | Ends at, s | CPU time per node, s |
|---|---|---|
| JVM and classes | 1.3 | 1.0 |
| Reading a WAL of 190 MB | 4.7 | 1.1 |
| Indexing recent keys from history, on three threads; restoring the checkpoints, on the workers | 6.3 | 5.0; 3.1 |
| Connections and the recovery's three round trips | 8.0 | |
| Replay, elections and interrupted sagas | 10.4 | 3.6 |
| Readiness | 11.4 | |
| Compilers and collector, throughout | | 15.7 and 1.4 |

A node used 35 CPU seconds, so four cores allow 8.8 s at best. The disk needs about 2 s for the five nodes' 2.5 GB. More threads were therefore not added: the cores were already busy, nearly half of the time with the
[eager compilations](aot-cache.md) that protect the first load.

## Changes

| Change | Gain |
|---|---|
| A checkpoint writes the recent keys as a run, unless there are at most 8,192. A run needs no new format, and a lost one is rebuilt as before. | About 4 s of CPU time |
| A group without a current majority replays through the whole delivery window instead of a 64th | [K14](bugs/K14-handover-to-replaying-replica.md) |
| The log before a checkpoint is at most 64 MiB, times a replica's factor of 1 to 1.5 | At 100 M accounts, only the heap limited it, to about 400 MB per shard (calculated) |
| The checkpoint's size comes from its file. A restarted node took it for 0, so all shards wrote one together, and their logs were longest at the same time. | Not measured |
| [Restoring whole pages](large-shards.md#what-was-changed) | About a third of the restore |

## Results

**Both targets are missed as measured.**

| Accounts per node | Last node ready, s | CPU time per node, s | Remark |
|---|---|---|---|
| 14 M, with the cache | 10.7, 11.9 | 31 to 35; before, 33 to 42 | As above. The nodes listened about a second earlier. |
| 14 M, without it | 12.0, 10.8 | 22 to 24; before, 26 to 27 | |
| 14 M, while other work took the cores | 27.4; 34.8 with four workers; 13.4 without the cache | 37; 40; 20 | The workers waited for a core about twice as long as they ran |
| 100 M, bound of 96 MiB | 23.1, and 20.0 at a second power loss | 64 to 92 | The [run at the target size](large-shards.md#a-nodes-share), with 6.4 cores per node |
| The same with four workers and 4.7 cores of steal | 22.4, 22.7 | 79 to 91 | Before whole pages were restored |

Waits for a core were sampled only in the third row, so the other times at 14 M may include some. They show no gain beyond their noise, and the CPU time says that a quiet host with the cache would need at least 7.7 s.
What stands in the way there is the compilers' 14 to 15 CPU seconds.

At 100 M the nodes listened after 7 to 9 s, in which their one disk delivered 9 GB, and the replay took 34 CPU seconds per node. Both follow the log's size, so the bound was then lowered to 64 MiB. That gives about 16 s by calculation, and was not measured.

## What the bound costs

It applies to checkpoints above 11 MB. A shard of 10 M accounts writes 30 MB while they are new, and by estimate 200 MB once all have been used. Per 80 MB of log, that is 24 to 160 B per plain transfer, and 120 to 830 B per payment of `scheme`,
or at most 50 MB/s on a node of the target size. With 40 M accounts in 60 shards, the heap that `bench` gives a node already limits the log to about as much (calculated).

## Not built

| Option | Why not |
|---|---|
| Incremental checkpoints | A transfer changes two uniformly chosen rows, which take about 45 B. That is a third of all bytes written, before the full checkpoints that still have to follow. |
| Accounts from a full checkpoint plus the ledger entries in history | It would write almost nothing, but entries lack the daily usage and the controls, and it adds a second way to compute every balance. |
| Restoring and replaying on more threads than the workers | See above for four cores. With eight, five workers and the compilers use them. |
| Replaying before the peers answer | A newer generation may have abandoned those entries, and the replica would then need a rebuild. |
