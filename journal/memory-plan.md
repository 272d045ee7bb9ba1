# One memory plan

## Problem

`HeapPlan` gave the replicas' tables and logs almost the whole heap. Key filters took another eighth of that, and `MemoryBudget` a quarter of the heap, so
together they promised 129% of 8 GiB. Frames for peers could take 48 MiB per link, and frames from them 128 MiB per thread, outside any plan.

## Options

Only the last was built. The figures are calculations for a node with 2,315 MiB and 1,100 MiB of state.

| Option | Verdict |
|---|---|
| Lower the state limit | A cluster that is nearly full would refuse growth after an upgrade |
| Fixed parts of what full tables leave | Checkpoints would be more than twice as frequent, to keep room for requests that normally take 20 MiB |
| **A reserve for each part that drains by itself, and borrowing by actual use** | The state limit and the checkpoint interval stay. The request budget shrinks from 578 to 336 MiB. |

`MemoryPlanTest` fills the parts in random orders, for heaps from 256 MiB to 16 GiB. The floods of [capacity.md](capacity.md) were not repeated on real nodes.

## Open

- Usage is exchanged every 200 ms, so two parts can borrow the same bytes for that long. Growing state takes back borrowed bytes only as they drain.
- A queue of frames may always hold 4 MiB, and a snapshot copy its window of 24 MiB. Both count as used, but can exceed the limit.

## The pages of snapshots

They were in no part, so a backup of a node whose state had 70% of the pool could ask for 140%. They now borrow up to a quarter of what the fixed parts leave.

| At that limit | Verdict |
|---|---|
| Refuse or abort the snapshot | A full cluster could then take no backup, and a checkpoint must not fail. |
| Stall the worker until the reader catches up | A slow backup client or disk would stop payments. |
| **Copy further pages to mapped files** | The kernel can page them out. The worker pays for creating each 4 MiB file, and the disk reserve already has the size of the heap. |

Snapshots are often dropped unread, so a `Cleaner` releases their copies. The copier reaches the tables as a scoped value, because about twenty methods would otherwise only pass it on.
