# Results of 0.1.0 and 0.2.0 on one host

These runs used the host and method of [Performance](../docs/performance.md). *Steal* is the number of cores lost to the host's other tenants, and is stated from 1.0.

Each value is one run. Every run checked each response and the audit, and had no violation. Runs marked † read back 1% of the keys and balances
(`--check-fraction 0.01`), and the others all of them. A *miss* is a request that was refused, timed out or expired through no fault of its own. A row had no miss unless it
mentions refusals.

## Version 0.2.0

Here the previous release is 0.1.0.

These runs are short, and read back 1 to 10% of the keys and balances. The first three rows are medians of three runs that alternated with the previous release; the others are
single runs. Latencies are p50, p99 and p99.9. Rows marked ‡ predate the present peer transport and the runaway limit's use of
worker utilization.

| Measure | `bin/sagaledger bench --workload ...` | Target | Result | Met |
|---|---|---|---|---|
| Latency at 60,000/s | `peak --rate 60000,200000 --warmup-s 20 --duration-s 30` | 275, 400, 500 ms | 285, 395, 422 ms. The previous release had 292, 407, 437 ms on the same host. | **Except p50** |
| Latency at 200,000/s | The same runs | p99 500 ms, and no higher than before | 357, 474, 508 ms; previously 312, 427, 459 ms | **Higher than before** |
| Node CPU per saga | The same runs | No higher than before | 327 and 101 µs at the two rates; previously 286 and 94 µs | **No** |
| A participant floods with transfers | `noisy-neighbor --flood writes --duration-s 20` | Others: no miss, p99 550 ms | 475 ms; 758 ms in the worst second | Yes |
| With holds; accounts; entry pages ‡ | The same with the other floods | The same | 526; 404; 414 ms. In the first second 653; 469; 611 ms. | Yes |
| Hot payer at 100,000/s | `hot-payer --accounts 2000000 --duration-s 10` | p99 500 ms | 432 ms | Yes |
| Hot payee at 100,000/s | `hot-payee --accounts 2000000 --duration-s 15` | p99 500 ms | 364 ms. An earlier run with steal 7.1 had 495 ms, and 126,024 refusals in the warm-up. | Yes |
| A site is killed at 60,000/s | `peak --duration-s 40 --fault 10:kill:s2` | No miss | No miss. The slowest transfer took 1.23 s, and p99 then stayed near 430 ms. | Yes |
| Takeover of 311,000 sagas | `storm --accounts 8000000 --duration-s 15` | Owned in 1 s, terminal in 2 s | 0.99 and 5.5 s, with steal 7.0 | **No** |
| Overload | `peak --accounts 2000000 --rate 600000,200000 --warmup-s 12 --duration-s 12 --participants 16` | Goodput 90% of capacity; recovery | 271,000/s, and a 429 within 111 ms at p99. Then no refusal at 200,000/s. | Recovery; the capacity was not measured |

A hold is acknowledged only after its payee is resolved, so it takes as long as a transfer: 278 ms at p50, instead of 122 ms.

The next two sections measured the previous release, in longer runs that have not been repeated. They include every run of their commands on that build.

## At 60,000 to 100,000 transfers/s

| Measure | `bin/sagaledger bench --workload ...` | Target | Result | Met |
|---|---|---|---|---|
| Latency at 60,000/s | `peak --duration-s 300` | p50 275, p99 400, p99.9 500 ms | 274, 382, 407 ms | Yes |
| Confirmed read | The same run | p99 250 ms | 136 ms | Yes |
| Memory per site | The same run | 8 GiB | 7.44 GiB | Yes |
| Disk per transfer and replica | The same run | 200 B | 167 B | Yes |
| One HTTP/2 request per operation | `peak --protocol http2 --duration-s 300` | p99 500 ms | 691 ms with steal 4.5; 439 ms with steal 2.9 † | **In one run of two** |
| Sagas in flight at 72,000/s | `approval --duration-s 30` | 1.5 M | 1.56 M, with steal 10.0 | Yes |
| Takeover: all shards owned | `storm --duration-s 60` | 1.5 s | 1.14 s, with steal 2.5 | Yes |
| Takeover: 308,000 sagas terminal | The same run | 4 s | 3.55 s | Yes |
| Takeover: other transfers | The same run | None over 3 s; p99 under 550 ms within 5 s | At most 2.03 s; within 3 s | Yes |
| Return of the site | The same run | p99 550 ms | 528 ms in the worst second | Yes |
| Expiry after a takeover | `storm-expiry --duration-s 36` | Within 2 s of the deadline | 56 ms at most, for 324,904 sagas | Yes |
| Zombie owner | `zombie --duration-s 50`, seeds 1 and 2 | No stale step | 75,673 and 93,332 † decisions fenced, none applied | Yes |
| The cut-off site refuses | The same runs | Within 1 s | 1,293 ms; 2,084 ms with steal 2.6 | **No** |
| A site and one node killed | `peak --duration-s 80 --fault 5:kill:s2,s4n1 --fault 7:wipe:s2 --fault 15:restart:s4n1 --fault 35:restart:s2` | None over 3 s | 1.92 s | Yes |
| Rebuild of that site | The same run | 120 s, p99 550 ms | 13 s; 447 ms in the worst second | Yes |
| Hot payee at 100,000/s | `hot-payee --duration-s 30` | p99 500 ms | 357 ms; a page of its entries 143 ms | Yes |
| Hot payer at 100,000/s | `hot-payer --duration-s 30` | p99 500 ms | 333 ms; a page of its entries 129 ms | Yes |
| One shard with many keys | `transfers --shards 1 --nodes-per-site 1 --accounts 666667 --rate 50000 --preload-keys 40000000` | 80% of the empty speed with 86 M keys | 137% with 40 M keys †. Steal varied, so the ratio is imprecise. The disk is too small for 86 M. | For 40 M |

The refusal time ends with the last probe that did not get its 503 within 100 ms, so one slow answer extends it. In the second run a
separate client also probed the site's three nodes. Its requests from 0.83 to 1.7 s after the fault all got 503, within 40 ms from 0.98 s. Later ones were not
examined, so the cause of the longer time is not established.

## At the limit

| Measure | `bin/sagaledger bench --workload ...` | Target | Result | Met |
|---|---|---|---|---|
| `peak` | `peak --rate 300000 --warmup-s 40`, seeds 1 and 2 | 300,000/s at p99 500 ms | p99 567 ms with steal 1.6; 481 ms †. [Earlier builds](full-size-throughput.md#final-runs) reached 5 s when the disk slowed. | **In one run of two** |
| Plain transfers | `transfers --rate 500000 --warmup-s 40` | 500,000/s at p99 500 ms | 499,000/s at p50 398 and p99 2,579 ms, with 88,492 refusals †. Up to 10 cores waited for the disk. Outside two slow periods, each second's p99 was 448 to 540 ms. | **No** |
| CPU per plain transfer | The same run | 64 µs | 49 µs | Yes |
| Overload with retries and polls | `peak --rate 300000,600000,250000 --warmup-s 30 --duration-s 20 --retry-storm 2 --participants 16` | Goodput 90% of capacity; quick 429; recovery | Two runs, see below † | **In one run of two** |

With 600,000/s offered and a steal of 1.5 and 1.3, 252,000 and 316,000 sagas/s finished. A 429 took 268 and 200 ms at p99. Memory did not grow and no owner changed.
In the first run steal was 10 and 13 cores at the other two rates, and refusals never ended. In the second they ended 2 s after the offered rate had fallen to
250,000/s. In a sudden burst the first refusals
[can take seconds](overload.md#a-burst-broke-p2).

On version 0.1.0, TLS added 3% of CPU at 200,000/s, and the event stream lagged by 309 ms at p99 at 60,000/s.

## Roofline

Per transfer of `peak` at 300,000/s, over all five sites, from thread and disk counters sampled for 8 s on the previous release:

| Resource | Used | Limit on these machines |
|---|---|---|
| CPU | 80 µs: shard workers 38, API 9, generator 8, peer sockets 7, proxy 5, history and checkpoints 5, WAL 4, consensus 3, other 1 | 107 µs |
| Memory latency | A worker's 7.5 µs per replica equals 20 to 40 dependent cache misses | 190 to 400 ns per miss |
| Disk | 1.8 kB, or 546 MB/s | 1,900 MB/s in bursts, then 460 to 510 MB/s for up to 20 s |
| Syncs | 0.013, or 266/s per node at 1.9 ms | At least 1,000/s per node |
| Peer traffic | 975 B, or 20 MB/s per node | Not reached |
| Round trips | Three commits: p50 250 ms, p99 350 ms | The floor of the `wan` profile |

The disk limit comes from 15 writers that append 1 MiB and sync, on a machine whose disk did not keep up. All five sites share that
disk.
Where the disk keeps up, the limit is CPU, and within it the shard workers' cache misses. At 60,000/s most CPU goes to wakeups, frames and
syncs, which batching spreads over more transfers as the rate rises.
