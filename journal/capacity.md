# Capacity and quotas

## Problem

Replicated state exhausts all five replicas together, and nothing tied it to the heap. On release 0.1.0, 5 x 1 with 60 shards and 1 GiB heaps,
one participant's valid requests had these effects, in one run each:

| Flood | Admitted | Result |
|---|---|---|
| 90-day holds with a key of 255 characters and a reference of 255 four-byte characters | 265,468 | Three nodes ended with `OutOfMemoryError` within 40 s |
| Empty accounts | 8,676,141 | No node answered `/metrics` within 5 s. None had logged the error when the run ended after 150 s. |

## Decisions

Only the chosen designs were built. The alternatives were rejected by reasoning.

| Topic | Choice | Rejected |
|---|---|---|
| Where to refuse | The owner logs the least capacity of the replicas, and the state machine refuses at apply | A check before the log overshoots by the unapplied window, and would refuse retries |
| A shard's share | What it uses, plus a share of the node's free heap that grows with its sagas | An even share, because a hot payer needs most of a node's free heap |
| Fairness | A participant may have as much as remains free | A fixed fraction wastes room with few participants and protects nobody with many |
| Quotas | Allowances and recalls, so they are exact without the control shard on a transfer's path | A counter on the control shard |
| Refund counters | At first on the heap and only bounded; idle ones now move to the history | |

The price of refusing at apply is that a refused write still takes log, WAL and CPU.

## What the first version missed

The state limit held from the start. Floods at 512 MiB then found everything around it. Heap dumps were attributed by each object's referrers.

| Finding | Evidence | Change |
|---|---|---|
| A page of holds asked 59 shards for a quarter of a page each, and reserved 512 KB | Three nodes died with 143 MB of texts in pages | Each round divides one page among the shards. The reservation covers two pages. |
| The log in memory had no bound when checkpoints fell behind | With one site paused, a node died with 204 MB of entries | `LogMemory`: at three quarters new writes wait, and at the limit an owner refuses them and a follower stops accepting entries |
| The reserve for sagas came out of a shard's own share | The other participant's new account was refused during one participant's flood | The node charges all reserves before it divides the rest |
| Saga tables never shrank | Plain writes with long texts left 78 of 116 MiB allocated | Every 10 s of log time a sparse table drops its free tail and rebuilds its texts. A release then took the state from 117 to 67 MiB. |
| Freed rows counted as room for texts | A unit test reached 150% of the limit | Each table is checked by itself |
| Shares by the count of sagas let one participant fill and empty each shard in turn | By calculation, 98% of the limit | Shares by allocated bytes: 71% |
| Tables of recent keys took 76 MB, and G1 wasted 31 MB more around them | Histogram of an idle node | Their size follows the heap: 19 MB and 4 MB |
| Replay loaded the whole WAL, which one idle shard can keep for 20 s or more | By reading. The WAL reached 292 MB in a later flood. | Replay drops checkpointed entries |
| An abandoned multi-account read was captured at every cut for 8 s | By reading; 5 MB in one dump | Captures reserve from the `MemoryBudget` |
| Each concurrent deep audit can copy all tables | By reading | One at a time per node; waiting ones share the next. A snapshot cannot reserve from the budget, because at 40 M accounts it is larger than that. |

A wrong guess: the first bound on the logs was a fixed share per group, 0.7 MB of backlog and 3.4 MB for a lagging follower. One hot payer
then made followers install snapshots repeatedly, and 43,414 of 74,000 holds got 504. With one limit per node, none did.

Moving open sagas would free all rows, but hold cursors and channel messages name their slots. One open hold therefore keeps the rows below it.

## Sizes

From heap dumps of one node with 61 replicas.

| | Estimate | Measured | Now |
|---|---|---|---|
| 51,000 sagas with the longest texts | 96 MiB | 97.5 MiB of rows and texts, and 1.5 MiB of deadlines | Unchanged |
| Account | 72 B | 93 B at 11,000 per shard. The excess, 0.2 MB per replica, is that of 2,048 small pages. | Unchanged; it is part of the 2 MiB per replica |
| Refund counter | 96 B | About 118 B at 2,700 per shard | 120 B |
| Cancel notice | 80 B | About 92 B, if all 36,000 approving sagas of the flood left one | 96 B |
| Replica without state | 2 MiB | 2.0 MiB before the tables of recent keys shrank | Unchanged |

## Results

The host was shared, with a load average of 60 to 130 on 32 cores, so only survival and errors count. Each row is one run without WAN delay.
The floods were holds, accounts, limits, currencies, refunds, approvals behind an endpoint that never answers, writes, retries, decisions,
entry pages, hold lists, multi-account reads, status, events and deep audits, from one to six participants at once.

| Cluster | Also | Result |
|---|---|---|
| 5 x 1, 512 MiB | A paused site, a killed and a wiped one, a backup, a restart of all nodes | No exit. At most 373 MiB were live after a full collection. |
| 5 x 1, 1 GiB | The same | No exit; at most 688 MiB |
| 5 x 3, 512 MiB | The same, with single nodes | No exit. The host was too busy for the floods to pass 100 of 172 MiB of state. |
| 5 x 1, one node on a volume of 700 MiB | | No exit. One participant was refused at 74% while the other was served. Four took it to 93%, and all were refused. |

`bench` on 5 x 1 with 20 shards and 13.3 M accounts gives a node the state and the heap of the full-size workloads. `peak` at 20,000/s and
`approval` at 24,000/s had no miss, with 505,000 and 517,000 sagas in flight. A full-size `approval` created its 40 M accounts and reached
1.57 M sagas, but overloaded the host and was ended before its report.

With 2 GiB heaps, one participant was refused at 2,099,471 holds, or 541 of 1,057 MiB, and the other had no error. Releasing them took 3.2 s.

## One share for all tables

Accounts, sagas and refund counters each compared only their own bytes with the free heap. One participant could therefore halve it three times, and in
`CapacityTest` a bank with a quarter of the limit could then create no account, in each of three orders. From level 3 the three count together. Sagas within
the reserve are exempt, so a bank whose accounts exceed its share still pays. By calculation, one flood now stops the growth only of a bank above 27% of the limit, instead of 11%.

| Rejected default | Why |
|---|---|
| A quota | Any number refuses a program that follows the released sizing rule. |
| Ranges of account ids, assigned or claimed by use | Released programs interleave the ids of several banks. A participant can hold about 10^8 of 2^53 ids, so it cannot take random ones. |
| A share of the disk over its whole life | It would refuse the largest bank's payments while half of the disk is free. |

## Not solved

- Each further runaway participant halves what remains. After eight or nine, the other participant's new accounts were refused, and in one run
  2% of its transfers.
- On the saturated host the other participant got a few 429 `overloaded`, 503 and 504, and waited up to 11 s.
- The worst cases of the state, the logs, the key filters, the budget and two snapshots sum to more than the heap. No flood reached them together.
