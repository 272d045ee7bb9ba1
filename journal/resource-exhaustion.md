# Floods and full volumes on a running cluster

## Problem

Three outages of 0.2.0 had fixes and unit tests, but no run on real processes. These runs used local clusters of 5 x 1 with 60 shards and
the WAN delay, on a shared host with a load average of 17 to 70. Each ran once unless stated. A second bank sent 50 transfers/s.

## Lists of holds, with 1 M holds open

| Batches of 5,000 `list_holds` lines at each node | The second bank's failures | Its p99 |
|---|---|---|
| None | 0 of 500 | 0.41 s |
| From a bank without holds; 0.2.0 failed 66 to 90% | 0 of 750 | 0.55 s |
| From the bank with all holds, for an account that has none (three runs) | 0 of 3,750 | 1.2 to 3.4 s in the first 10 to 15 s, then 0.4 to 0.5 s |

The last flood scans every hold of its own bank. Its first 15,000 to 20,000 lines pass at once, probably because a read is charged only after
its line is admitted. Admission then held that bank to between 13 and 150 lines/s on a nearly idle cluster. That is not solved.

## Slow approval endpoints

Six endpoints answered 2 MB in 8 s, for 30 s as one line and for 30 s as many, on nodes with 512 MiB. No node exited, and none of the second bank's
3,000 transfers failed. Nearly all sagas of the six expired at their 10 s deadline.

## Volumes of 1 GiB

| Case | Result |
|---|---|
| 2.6 M refused writes in 45 s at the reserve | Free space fell by 3 MiB, all during refused keyed updates, which were still logged. They no longer are. |
| All five restart at the reserve, or in the state `disk_full` | All start, and serve once there is space. |
| One node reaches `disk_full`, falls behind and restarts | **It halted.** It appended no entries, but installed snapshots until no byte was left. |
| The same, with downloads paused while the disk is full | Three restarts left at least 18 MiB, and it caught up once there was space. |
| Another process takes the last byte | The node halted, and could halt again after a restart. It now [waits for space](bugs/K18-last-byte-halts-node.md). |

Refusing only to request snapshots would not do: one that has started copies all missing history, which can exceed any reserve.
A ballast file was not built for the last case, because the process that filled the volume would take that space too.
