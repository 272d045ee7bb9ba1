# The receiving bank's decision

## Problem

An instant payment needs the verdict of the payee's bank before the credit. The saga lives on the payer's shard, which does not know who holds
the payee. A plain transfer must keep its three commits, and one that asks both banks must have a p99 of at most 900 ms at 100,000/s.

## Finding the payee's bank

| Option | Commits: plain; both banks asked | Result |
|---|---|---|
| Resolve every payee first, as a hold does | 5; 7 | Not built: it slows every plain transfer |
| The payee's shard calls the bank | 3; 5 | Not built: two owners with two epochs would decide one saga, and its deadline would need a protocol between them |
| The payee's shard answers the credit request with "approval required" | 3; 7 | Built. It is always correct, but misses the target |
| Also, the gateway reads the payee's participant from a replica in its site | 3; 5 | Built, for senders that have an approval URL |

The third option alone had a p99 of 953 to 1,033 ms in the warm-up seconds at 23,000 to 77,000/s, so the commits were the limit, not the CPU.
The gateway's read needs no barrier, because an account's participant and currency never change. If it finds nothing or fails, the third
option applies. Senders without an approval URL skip the read, so that a plain transfer never pays for it; they need six commits. Refunds
and the operator's transfers skip it too.

The saga changes its definition instead of moving backwards in one. The released definitions keep their step indexes, and the credit request
of the second definition is unconditional without a new field. The cost is that clients can see `crediting` before `approving`.

## Measurements

`bench --workload instant --nodes-per-site 1 --shards 20 --accounts 1000000 --warmup-s 18 --duration-s 12 --check-fraction 0.02`, at 100,000/s on a
32-core host with a load average of 20 to 103 from other work. The runs did not alternate.

| Version | p50; p99, ms | Nodes' CPU per transfer | Written per replica | Misses |
|---|---|---|---|---|
| Seven commits, two generator threads | 903; 1,344 | 97 us | 204 B | 0 |
| The same, profiled. The generator fell 1.1 s behind. | 2,443; 10,189 | 114 us | | 2,864 expired |
| Five commits, eight generator threads, profiled | 620; 825 | 88 us | 190 B | 0 |
| The same, not profiled, at a load average of 103 | 1,928; unbounded | 98 us | 211 B | 963,101 refused, with the warm-up |
| `peak`, for comparison | 289; 405 | 75 us | 164 B | 0 |

| Change | Share of a process's Java samples, before; after |
|---|---|
| Approval lines from byte templates, in a pooled buffer | Node: 4.8%; 1.1%. Answering the gateway's read takes 0.9%. |
| The example endpoint parses a deadline's minute once | Generator: 21%; 5% |
| The example endpoint keeps one map per second of deadlines | Generator: 25%; 18% |

Applying entries remains over half of a node's samples: 9% for verdicts, and 6% for adding and removing notices.

With a site killed at 2,000/s, no transfer was missed and the slowest took 1.63 s.

## Looking up every payee

Until `b87b63b7`, only senders with an endpoint got the gateway's read, because it cost an object and a callback in each layer. A payment that only the receiving bank confirms thus took six commits instead of four.
The read is now a [row](data-path-rows.md), and every transfer gets it while any bank approves credits.

`bench --workload scheme --participants 50 --accounts 50000 --rate 500 --warmup-s 6 --duration-s 8 --check-fraction 0.01` ran alternately on 5 x 3 nodes without the ahead-of-time cache. Steal was at most 0.2 cores, and no run had a miss or a violation.

| Version | p50 / p99 beyond the bank's delay, ms |
|---|---|
| `7b101e84`, its parent | 559 / 776; 549 / 768 |
| `b87b63b7` | 395 / 558; 394 / 558 |

Its own gain is 160 ms at p50 and 215 ms at p99. A p99 of 500 ms probably needs one commit fewer.

## Notices

Every credit now leaves a replicated notice until the bank has received it. Notices carry the metadata, so the old limit of 65,536 alone would
have allowed over 170 MB per bank and shard; a limit of 8 MiB joins it. A bank's credit notices are counted apart from its cancel notices.
Otherwise another bank could stop its outgoing payments by sending to it while its credit endpoint is down. Posts are cut below 1 MiB for a
similar reason: one sender's metadata could exceed the body limit of the payee's server, and fail every post that contains it.

## A race with the operator's freeze

A freeze ends approving sagas, but not one whose credit request is unanswered. Such a saga could have returned to `approving` and completed up to
25 s after the freeze. The answer "approval required" therefore checks the payer again. A bit in the row exempts the operator's own refund from a
frozen account.
