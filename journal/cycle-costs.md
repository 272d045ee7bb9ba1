# The cycle of a transfer with two commits

## Problem

At 60,000 transfers/s the target is a p50 and a p99 of 220 and 330 ms on 6 cores. The network takes 183 and 283 ms, and [the ordered cycle](fixed-costs.md) needed 10 to 11 cores.

**The cycle now aims at the latency, which was 221 / 317 ms, and the target for the cores is missed, with about 10.** Cycles of 10 ms took 7.2 cores and 270 / 367 ms.

## What a saga costs at 60,000/s

One profile with kernel stacks, of 5 x 3 nodes on 12 cores, before any change here. The compilers took another 11 us.

| Part | us | Largest items |
|---|---|---|
| Workers | 53 | Apply 27, frames 6, confirmed reads 5, ticks 2.4 |
| API threads | 20 | One write per connection and poll |
| Peer sockets | 15 | Sends 3.6 and receives 1.5 in the kernel; heartbeat datagrams 2.2; sending the sessions' acknowledgements 1.1 |
| Consensus | 10 | Frames 3.6, timers 1.9, comparing statuses 0.9, waking the WAL thread 0.6 |
| WAL thread | 8 | One sync per cycle |
| Timer, relay and placement threads | 7 | Admission 1.6, which runs too seldom to be compiled well |
| Storage threads | 3.5 | Key lookups of retries 2.1 |

No method had over 3% of the samples. A transfer crosses about thirteen hops, each of which waits for half an interval and then for the work of that cycle. That makes 7 ms of latency per millisecond of the interval at 60,000/s, and 10 at 400,000/s.

## Each change by itself

One cluster of 5 x 3 nodes on a quiet 32-core host switched its variant every 4 s, without the ahead-of-time cache. `d66ad7b5` has most of the switches, and the script that selects them. Latencies are the medians of a variant's seconds. Cores include the
generator and the proxy, and omit the compilers. They fall from round to round while code is still compiled, so a difference of 0.2 is noise.

| 60,000/s, 8 M accounts | p50 / p99, ms | Reads' p99 | Cores in rounds 1 and 2 |
|---|---|---|---|
| Cycles of 3 ms | 219 / 315 | 214 | 11.6; 10.8 |
| 4 ms | 229 / 325 | 221 | 10.5; 9.5 |
| 6 ms, all workers inline | 243 / 342 | 226 | 9.1; 8.1 |
| 10 ms, likewise | 270 / 367 | 232 | 7.2; 7.3 |
| **3 ms, an entry every 6 ms** | 221 / 317 | 211 | 10.4; 10.2 |
| 4 ms, an entry every 8 ms | 231 / 327 | 215 | 9.0; 8.8 |
| 4 ms, all workers inline | 227 / 322 | 220 | 9.3; 9.2 |
| 4 ms, the API not paced by the cycle | 226 / 322 | 219 | 10.4; 9.4 |
| The same, with read rounds every 5 ms instead of 15 and all timers at every tick | 227 / 324 | 155 | 10.4; 10.2 |
| 4 ms, a second run of the workers for frames within the node | 228 / 324 | 220 | 9.7; 9.8 |

| 400,000/s, 16 M accounts | p50 / p99, ms | Cores in two rounds |
|---|---|---|
| Cycles of 6 ms | 289 / 397 | 23.7; 23.2 |
| 10 ms | 323 / 432 | 20.8; 20.7 |
| 10 ms, the API polling every 4 ms instead of after each cycle | 322 / 434 | 21.9; 22.0 |
| 14 ms | 369 / 487 | 18.8; 18.9 |
| 20 ms | 471 / 617 | 17.5; 17.6 |

These runs predate the move of the payee's lookup into the worker. A later one had a third of the cluster (5 x 1 nodes, 20 shards) at 170,000/s, on 12 cores of a busy host:

| Cycle; entries, ms | p50 / p99, ms | Cores in three rounds |
|---|---|---|
| 6; 12 | 249 / 348 | 7.3; 6.9; 7.0 |
| 6; 24 | 263 / 363 | 6.8; 6.6; 6.8 |
| 6; 48 | 286 / 403 | 6.6; 6.3; 6.4 |
| 10; 10 | 274 / 374 | 6.7; 6.4; 6.4 |
| 10; 20 | 284 / 387 | 6.6; 6.4; 6.4 |
| 10; 20, the API polling every 8 ms instead of after each cycle | 283 / 387 | 6.7; 6.4; 6.4 |
| 10; 40 | 305 / 416 | 6.6; 6.1; 6.0 |

At 560,000/s, the first build finished 465,000 to 531,000/s on 25 to 30 cores with any interval from 8 to 20 ms, with up to 5.7 cores of I/O wait. So the growth of the interval with the wait for a core is unchanged.

## Decisions

- **An entry at every second cycle, and at least every 12 ms.** At 60,000/s it saves 0.6 to 0.7 cores for 2 ms, and a longer cycle saves 0.13 cores per millisecond. Large entries gain nothing from it. [An earlier calculation](fixed-costs.md#wrong-guesses) had rejected it.
- **Cycles of 3 ms.** No interval meets both targets, so the default follows the latency. `batch_interval_us` buys the cores.
- **Workers run inline for up to three quarters of the interval,** so that they stay inline in the shorter cycle. With none inline, the workers and the cycle took 4.95 cores instead of 4.4 to 4.7, at 6 ms on 12 cores.
- **A steady replica's timers run at every third tick.** They then only renew leases. Read rounds also no longer cause a comparison of the status. The two took 1.8 us in the profile, and their own gain is below the noise of the runs.
  In 100 simulated takeovers, all shards were owned after 661 to 922 ms, with the same mean with and without it.

The final defaults were not run at full size. The row in bold has their intervals, on an earlier build.

`storm` at 24,000/s on 5 x 1 nodes with 20 shards, on 12 cores:

| Build | Shards owned; sagas finished; slowest transfer, ms | The cycle's threads waited for a core |
|---|---|---|
| Before (`6ee55091`) | 819; 1,730; 2,170 | 1.1% |
| After (`048a52b3`), first run | 1,034; 3,541; 3,574 | 14.4%, although the run used 5.2 cores. Its p50 was 40 ms higher before the fault too. |
| After, second run | 814; 1,723; 1,906 | 1.5% |

## No gain

The first four are from a run on 12 cores of a busy host, with cycles of 4 ms and entries every 8 ms, which had 249 / 347 ms and 8.1 cores.

| Variant | Result |
|---|---|
| Read rounds every 15 ms | 0.1 cores less, but the reads' p99 rose from 168 to 220 ms. Probably over 1% of them then found a credit that was not yet committed. |
| A sync at every second cycle | 0.4 cores less for 5 to 8 ms, which a longer cycle gives too |
| Delivery to the workers at every second cycle | 0.4 cores less for 11 to 16 ms |
| The sessions' acknowledgements every 100 ms instead of 25 | Nothing; in another run up to 0.4 cores. Congestion control and the detection of loss depend on them. |
| The API polls when a cycle has queued its responses (`4d2418c8`) | It should have saved 5 ms, and added 3 at an interval of 4 ms. Its gain at 10 ms came from fewer polls, which [a longer pause](edge-costs.md) gives too. |
| A second run of the workers | 1 to 3 ms, and less once entries wait for every second cycle |
| Staggering the cycles of a site's nodes | Not built. It gains only if a cycle's work takes under a third of the interval, and it takes about half. |
| `O_DIRECT`, with or without `O_DSYNC` | 159 to 190 us per sync of 8 KiB, against 199 to 201 |

## Bytes written

`peak` at 100,000/s for 90 s on 5 x 1 nodes with 10 shards and 6.7 M accounts, which is a shard's size and rate at 600,000/s. The WAL is its thread's `write_bytes`, and the others are the sizes of the files.

| B per transfer and replica | |
|---|---|
| History | 66.6 |
| WAL | 53.0, of which about 5.3 pad 260 syncs/s to 4 KiB |
| Checkpoints | 13.3 |
| Index runs; no merge was due | 9.7 |
| All | 143 |

At 600,000/s a node has twice this load and fewer than half of the syncs, so by calculation the padding is about 1 B and the total 139 B. Checkpoints could only be rarer at the cost of a longer replay.

**At 60,000/s a run reported 506 B.** Linux cached the zeros of a preallocated WAL file in units of 64 KiB, and counted a whole unit for each batch: 65,536 B per sync of 8,192 B in a small program. With the file evicted first,
that is 8,192 B, at the same CPU time. Whether the device wrote the whole unit was not measured.

## What stands in the way

- **At 60,000/s, the hops.** The cores are about 5.5 plus 16 divided by the interval in milliseconds, so 6 cores need both a lower cost per saga and a cycle of over 10 ms. Each hop that is removed pays for a longer cycle.
  The payee's node could pass a transfer on to the payer's instead of answering the lookup, which would save one.
- **Consensus, the sockets and the WAL** took 33 us per saga at 60,000/s and about 7 at 300,000/s, against a budget of 1.5. These changes remove under a tenth of that. A sync alone costs about 200 us of CPU time.
