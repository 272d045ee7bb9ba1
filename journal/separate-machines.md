# Separate machines

[docs/scaling.md](../docs/scaling.md) describes the machines and has the current figures. Every number here is one run.

## The first tail came from the operating system

`peak` at 60,000/s on 5 x 3 had a per-second p99 that jumped between 400 and 590 ms, with 5 of 8 cores idle.

| Change | p50 / p99 / max ms | Cores per node |
|---|---|---|
| None | 298 / 466 / 918 | 1.42 |
| `batch_interval_us: 2500` | 298 / 428 / 863 | 1.19 |
| Default interval; CUBIC, no slow start after idle, fixed and pre-touched heap | 275 / 385 / 475 | 1.48 |

The kernel defaulted to BBR, which paces bursts and periodically drains a connection. In other runs young collections took up to
120 ms, mostly in the kernel, and G1 kept shrinking and regrowing the heap. With a fixed heap they take 10 to 45 ms. The three
settings were changed together, so their separate gains are unknown.

## Costs that grow with the cluster

- **Socket writes.** Each worker wrote to each node of its site in every cycle. `WritePacer` now gives the shard lane 4,000 writes
  per second per node, whatever the number of peers. The expected gain did not appear. On 5 x 10 at 1,600,000/s, the worst p99 of the
  same four generators was 501 ms with the pacer and 492 ms without; nodes used 2.40 and 2.41 cores, and machines 3.98 and 4.07. At
  1,000,000/s it was 507 and 474 ms. The workers' adaptive interval probably limits the writes already. The pacer does gain
  [with short worker cycles](#from-33-to-about-80-of-linear-scaling).
- **Connections and probes.** Every node keeps a connection to every other, and polls every shard of its site. Idle CPU per node grows
  only from 0.16 cores with 5 nodes to 0.21 with 50, so these were left alone.
- **Worker balance.** A node hosts runs of five shards, so `shard % workerCount` split them 3:2 between two workers whenever the nodes
  per site were even. This was found by reading the code, and fixed before the first such run.

## Creating 400 M accounts stalled at 225 M

Creation fell to about 85,000 accounts/s with idle workers. The audit showed that half of the currency's issuance cap had been
reached, where shards start to borrow. Each of a shard's up to 256 pending claims received a surplus of 1/400 of the pool, so a few
shards drained it, and the next claim recalled every shard's allowance. Now only a shard's first pending claim gets a surplus, and
all 400 M accounts take about a minute.

## The first scale-out runs

Rate in thousands per second: the worst generator's p99 in ms. "Refused" means that some requests got 429.

| Size | Build | Results |
|---|---|---|
| 5 x 1 | `0e913c3` | 100: 410, 180: 431, 220: 448, 260: 479, 300: 489 |
| 5 x 1 | `76fff0b` | 100: 412, (180: 757, 260: 760), 300: 487, 330: 503, 360: 546 |
| 5 x 3 | `0e913c3` | 300: 440, 540: 472, 660: 512, 780: 601, 900: refused |
| 5 x 3 | `76fff0b` | 300: 418, (540: 870, 660: 989), 720: 934, 780: 490, 900: 599 |
| 5 x 10 | `59d7c20`, `batch_interval_us: 2000`, generators up to 9 s apart | 600: 455, 1,000: 476, 1,400: 499, 1,800: 535 |
| 5 x 10 | `0e913c3` | 1,000: 460, 1,800: 513, 2,200: 564, 2,600: 3,173, 3,000: refused |
| 5 x 10 | `76fff0b`, unchecked | 1,000: 475, 1,600: 509, 1,800: 636, 2,000: 1,262, 2,200: 2,210, 2,600: 4,685 |
| 5 x 10 | `76fff0b`, 15 generators instead of 10 | 1,000: 512, 1,600: 504, 1,800: 512, 2,000: 530, 2,400: 595 |

The unchecked run's cluster was stopped by mistake during its final check. Its generators were still retrying when the next two runs
started on the same machines, which probably explains the steps in parentheses; the documented ranges leave those steps out. At
2,600,000/s on `0e913c3`, some generators were themselves about 2 s behind their schedule.

## Batch intervals on 5 x 10

A temporary build changed four intervals every 7 s under `transfers` at 2,200,000/s. The p99 is the median second at s1.

| Worker, ms | Consensus, ms | Per shard-lane write, ms | Gateway drain, ms | p50 / p99 ms | Cores per node |
|---|---|---|---|---|---|
| 6 (the default's maximum; first) | 3 | 0.25 | 1 | 393 / 546 | 2.71 |
| 6 | 3 | 0.25 | 5 | 385 / 536 | 2.61 |
| 6 | 3 | 0.6 | 5 | 383 / 525 | 2.59 |
| 3 | 3 | 0.6 | 5 | 369 / 511 | 2.78 |
| 1 | 3 | 0.6 | 5 | 361 / 510 | 2.98 |
| 1 | 3 | 0.4 | 4 | 363 / 516 | 3.00 |
| 1 | 4 | 0.8 | 8 | 365 / 504 | 2.87 |
| 2 | 5 | 0.6 | 6 | 413 / 624 | 2.75 |
| 2 | 2 | 0.4 | 4 | 357 / 508 | 2.95 |
| 2 | 3 | 0.25 | 3 | 365 / 512 | 2.92 |
| 3 | 3 | 0.4 | 5 | 363 / 501 | 2.80 |
| 6 (the first row again) | 3 | 0.25 | 1 | 385 / 526 | 2.79 |

The best row gains 25 ms over the last, and the first and last rows, which are the same setting, differ by 20 ms. That does not
justify three more settings for one kind of network, so the defaults stay.

## From 33% to about 80% of linear scaling

The 33% compared the worst generator's p99, which on 5 x 10 is about 20 ms above that of all requests. `bench --merge` now adds the
histograms. These runs also differ from the first ones in ways whose separate gains are unknown: 4 participants per generator, a young
generation of 2 or 4 GiB, data on the root disk, and a page cache that was filled beforehand, because the first touch of a guest page
costs about 4 s per GB. The CPU savings of [throughput.md](throughput.md) arrived during the series.

### Where the milliseconds go

A temporary build timed pings between workers and entries from proposal to apply, and changed the intervals every 11 s. These are mean
milliseconds beyond the configured delays, on 5 x 10 with 4 workers and the default intervals.

| Rate | Commit (3 per transfer) | Hop inside a site (up to 4) | Forward to the owner (1) | Wait in a worker's queue, within each | p50 |
|---|---|---|---|---|---|
| 1,800,000/s | 12.7 | 8.0 | 6.8 | 2.2 | 336 |
| 3,200,000/s, routed by shard | 21.1 | 11.1 | 9.9 | 3.8 | 365 |

On a 4-core node at 1,000,000/s, results to clients were the largest source of packets: 3,600/s, against 2,300 to other sites and 2,000
inside the site. Peer connections carry data one way, so each adds one acknowledgement per two packets. Sharing a socket between the
two directions would save those, and was not tried.

### Each change by itself

| Change | Rate | p50 / p99 before, ms | After | Decision |
|---|---|---|---|---|
| Results written every 6 to 8 ms instead of 1 ms | 1.8 M | 336 / 465 | 329 / 459; 9,600 packets/s sent instead of 14,000 | Kept: they follow the batch interval |
| | 2.8 M | 389 / 641 | 384 / 563 | |
| | 3.2 M, twice | 365 / 532, 367 / 558 | 358 / 515, 361 / 534 | |
| The client routes by shard | 1.8 M | 323 / 445 | 312 / 433; 12% fewer bytes | Kept, as `--route-by-shard` |
| | 2.4 M | 336 / 465 | 320 / 440 | |
| No `WritePacer` (and consensus at 1 ms instead of 2), workers at 1 ms | 1.8 M | 324 / 445 | 329 / 470; 22,000 packets/s instead of 7,400 | The pacer stays |
| 0.7 ms per paced write instead of 0.4 | 1.8 M | 324 / 445 | 329 / 461 | Rejected |
| Workers fixed at 1 ms, consensus at 2 ms | 1.8 M | 329 / 459 | 324 / 445 | Rejected: worse near saturation |
| | 3.2 M | 379 / 544 | 369 / 647 | |
| Workers at 3 ms, consensus at 1.5 ms, sockets not paced | 3.2 M, twice | 358 / 515, 361 / 534 | 338 / 498, 345 / 541 | Rejected: gains p50, but not reliably p99 |
| 2 workers (the default) instead of 4 | | 55% of linear | 77% | See below |

Fewer workers make nothing faster: 5 x 1 falls from 440,000/s to 260,000, and 5 x 10 from 2,400,000 to 2,000,000. With two, the workers
saturate at every size. With four, 5 x 10 runs out of latency first, with half of its cores idle: its p99 is 535 to 538 ms from
3,200,000 to 3,600,000/s.

### What failed

- **4-core machines** were expected to make the product the limit instead of the tunnel. The opposite happened: the tunnel takes a core at
  a higher priority, and the workers spent 0.4 cores waiting to run. 5 x 1 reached 130,000 to 180,000/s, or 180,000 to 200,000 with
  fewer packets. 5 x 10 had a p99 of 504 ms at 1,000,000/s with the best of six settings, and 700 ms or more at 1,400,000.
- **One machine with high CPU steal** decides the tail. With one at 2.6 cores, 5 x 10 on `28090c3` had a p99 of 520 ms at 1,200,000/s
  and 801 ms at 1,800,000. At 2,100,000 it refused up to 10%, and that node lost its majority three times and took its shards back in
  between. Nothing keeps shards away from a machine that is slow but reachable. This also spoiled a comparison of shorter intervals, apart
  from their p50 of 363 to 384 ms against 385 to 389.
- **Overload.** With 4 workers, 4,000,000/s had a p99 of 1.5 s and 4,400,000 was partly refused. One node lost its majority at 4,000,000/s,
  and that run had 12 changes of owner.
- **Intervals at 60,000/s.** On 5 x 3, eight settings from 0.1 to 1 ms gave `peak` 289 to 301 / 437 to 480 ms, like the default, while one
  machine had 3 cores of steal. After replacing it and a generator, the default gave 275 to 282 / 389 to 395 ms, workers at 0.3 ms
  274 / 388, and routing by shard 277 to 280 / 391 to 398.
- **A 4 GiB young generation** with 40 M accounts paused for 50 to 190 ms, against 17 to 40 ms with 1 GiB in the following run.

### The runs behind the figures of 0.1.0

Rate in thousands per second: p99 in ms. All are routed by shard. "Before" is `8814f37` plus the change that became `28090c3`. Fifteen
machines with 4 to 40% of steal were replaced before the series, and three more before the last 5 x 10 run. All sizes use the same pool.

| Size | Workers | Build | Results |
|---|---|---|---|
| 5 x 1, four clusters | 2 | Before | 240: 444, 444, 491, 461; 260: 450, 454, 509, 801; 280, the highest rate: 492, 456, 911, 582 |
| | 2 | `28090c3` | 240: 454, 454, 469, 467; 260: 468, 464, 510, 482; 280: 576, 798, 797, 497; 300: 886, 521, 847, 1,051 |
| 5 x 3, two clusters | 2 | Before | 600: 459, 462; 660: 479, 473; 720: 546, 498; 780: 1,006, 709 |
| | 2 | `28090c3` | 600: 476, 472; 660: 486, 638; 720: 658, 513; 780: refused, 710 |
| 5 x 10 | 2 | Before | 1,500: 471; 1,800: 499; 2,000: 497; 2,200: 588; 2,400: 835 |
| | 2 | `28090c3` | 1,500: 459; 1,800: 500; 2,000: 496; 2,100: 493; 2,200: 526 |
| 5 x 1, five clusters | 4 | Before | 400: 741, 450, 461, 473, 492; 440: refused, 453, 489, 497, 509; 480: 2,933, 486, 514, refused, 603 |
| 5 x 10 | 4 | Before | 900: 440; 2,400: 478; 3,200: 535; 3,600: 538; 4,000: 1,501 |

## Scale-out of 0.1.0

Every size has the default configuration and `-Xmn2g`, with 20 shards and 4 M accounts per node. `transfers` runs for 15 s at each rate after an
8 s warm-up, with `--participants 4 --route-by-shard --check-fraction 0.001`, from 1, 5 or 15 generators. Ranges cover all runs.

| | 5 x 1, 8 runs | 5 x 3, 4 runs | 5 x 10, 2 runs |
|---|---|---|---|
| Highest rate with p99 <= 500 ms | 240,000 to 280,000; median 260,000 | 600,000, 660,000, 660,000, 720,000 | 2,000,000, 2,100,000 |
| Share of linear scaling from that median (target: 80%) | 100% | 77% (**missed**), 85%, 85%, 92% | 77% (**missed**), 81% |
| p50 / p99 at 60,000/s per node of a site, ms | 257 to 284 / 372 to 389 | 276 to 287 / 389 to 394 | 292 to 299 / 407 to 417 |
| The same at 200,000/s per node, ms | 320 to 341 / 440 to 466 | 344 to 349 / 459 to 476 | 357 to 366 / 496 to 497 |
| Node CPU per transfer at 220,000/s per node, all sites, us | 43 to 45 | 46 | 47 |

Two things limit the larger clusters:

- **The slowest machine.** At 2,200,000/s the workers average 68% of a core each, but 84% on the slowest of the 50 machines. A third
  run on 5 x 10 had one machine with 2.6 cores of CPU steal: p99 was 520 ms at 1,200,000/s and 801 ms at 1,800,000/s. That machine
  and two others were replaced before the run that reached 2,100,000/s.
- **Hops inside a site.** A transfer makes up to two, or four unless the client [routes by shard](../docs/api.md#routing-by-shard). Under
  load each takes 7 to 12 ms. Routing lowers p99 by 12 ms at 1,800,000/s and by 25 ms at 2,400,000/s (4 workers).

With `worker_threads: 4`, every size is faster but scales less well. 5 x 1 reaches 320,000 to 480,000/s in five runs (median
440,000). 5 x 10 has a p99 of 478 ms at 2,400,000/s, which is 55% of linear, then 535 ms at 3,200,000/s and 538 ms at 3,600,000/s.

### 400 M accounts

An earlier build on 5 x 10, with the default configuration, 200 shards and no routing by shard. Each rate runs for 60 s from 15 generators,
which read back 2% of the keys and balances. Creating the accounts takes about a minute.

| `transfers` per second | p50, ms | p99, ms | p99.9, ms | Max, ms | Misses | Node CPU per transfer, us |
|---|---|---|---|---|---|---|
| 1,000,000 (target: p99 500 ms) | 330 | 465 | 548 | 829 | 0 | 82 |
| 1,500,000 | 367 | 532 | 674 | 1,258 | 0 | 61 |

## The storm

1. One 8-core generator could not run the storm. It fell seconds behind its schedule when the first verdicts became due, before any
   fault, with a load thread at 97% and a collector thread at 100%. Hundreds of thousands of requests then missed. Five generators keep up.
2. With five, the takeover met its targets (owned in 1.3 s, finished in 2.7 s), but the site's return caused 5,767 refusals. The
   resumed nodes reported ready for 400 ms, from health samples taken before the pause. The site's own generator came back and was
   shed while the workers replayed 30 s of log. `Readiness` now ignores the first samples after a pause.
3. With that, and with apply throttled during catch-up, there was no miss. One second of the return still had a p99 of 551 to 773 ms,
   as the site began to take its shards back.
4. After the changes in [takeover.md](takeover.md), the return's worst second had a p99 of 516 ms on `afe86ce` and 481 ms on `393ba9b`. The
   first run was owned in 1.24 s and finished in 2.54 s, but one of its generators started 11 s late. The second took up to 1.73 and 3.03 s.
   Its three SIGSTOPs were up to a second apart, which is the likely cause: one node's shards moved 0.4 s after the others. It was not repeated.

## Simulating on many machines

Batches of up to 30,000 seeds, which take about a minute on 15 machines, found failures as rare as one in 30,000.

- Two seeds missed the 30 s liveness limit. A partition had left a replica with a majority but without its owner, and no other
  replica was better connected, so the owner stayed. The replica got no entries but kept serving, and each call to it waited for an 8 s
  timeout. It now stops serving after 2.5 s without an owner. In one of the seeds the stuck transfer then took 3.6 s.
- Two seeds reported different event lists at two sites. The checker had used local reads, which may be stale. Both seeds pass when
  those reads are confirmed and nothing else changes.

## Twenty `verify` seeds

Seeds 1 to 20 ran for 120 s each, one per 8-core machine. On `6bea3bc`, seed 1 failed with one violation, after 33 trial runs on
earlier builds had passed: a node that had been listening for 0.3 s answered a `consistency=local` read with 401 for a valid token.
A replica without a majority answers local reads, and this one had not yet replayed the token's creation. Now only a confirmed read
may reject a token. A scenario test gives the same 401 without the fix.

With the fix, `bbc04b4`, all 20 seeds pass. `simulate` passes seeds 1,000,000 to 1,099,999 on both commits.

## Builds behind the figures in the manual

| Figures | Commit |
|---|---|
| `peak` and `storm` on 5 x 3 | `61bcad8` |
| A day's keys with 8 cores; with 4 cores | `23ee575`; `09e09ab` |
| Scale-out | `2dc87c43`; [the runs](scale-out.md) |
| Scale-out of 0.1.0 | Half of the runs, the CPU row and 5 x 10 on `28090c3`; the others on a build shortly before it |
| Power loss of three 5 x 1 clusters | `b8df04d` |
| The roofline on one host | `f2b5b41` |

## Power loss and destroyed machines

One run on 5 x 3 had `verify --cluster` recording beside `peak` at 40,000/s with 4 M accounts.

| Fault | Result |
|---|---|
| All 15 nodes lose power, twice. Unsynced writes and the witnesses are dropped. | Transfers finish again after 8 to 9 s, without an operator. 659,124 requests of the backlog get 429. |
| Site s2 and node s4n1 are destroyed. | No miss. All shards have an owner after 1.4 s. |
| The four machines are replaced, with empty disks. | No miss. p99 is 0.8 to 1.6 s for 6 s while s4n1 rejoins and s2 is still absent. |

`verify` passed P1 to P9. `bench` read back all 10,150,002 keys and 3,795,367 touched balances without a difference.
A second run, with two more total power losses at 60,000/s, also passed both, with 5,295,000 keys and 215,371 refusals.
Three clusters of 5 x 1 each lost all power twice at 100,000/s, without `verify`. Each returned all 7,850,004 keys and 3,606,731
balances correctly, resumed after 7 to 10 s, and refused 0.9 to 2.7 M requests.
The power loss is emulated in the virtual machine: it tears no 4 KiB block, and does not test a physical disk's cache.

## Sizing of 0.2.0

These runs had an MTU of 60,000 and no TLS.

For `peak` at 60,000/s with 40 M accounts and a site down, the smallest machines that keep p99 under 500 ms are **5 x 3 with
4 cores and 16 GiB**, or **5 x 1 with 8 cores and 32 GiB**.

| Machines | Cores, memory | Site down: p50 / p99 ms | Slowest transfer at the failure, ms | Misses | Busiest machine, cores |
|---|---|---|---|---|---|
| 5 x 3 | 2, 8 GiB | 432 / 584 | 2,115 | 0 | 1.2 |
| 5 x 3 | 4, 16 GiB | 334 / 453 | 1,838 | 0 | 2.5 |
| 5 x 1 | 4, 16 GiB | 366 / 535 | 1,986 | 0 | 2.7 |
| 5 x 1 | 8, 32 GiB | 343 / 465 | 1,718 | 0 | 3.3 |

Site s2 gets SIGSTOP under load, and the percentiles cover 45 s that start 65 s later. The 2-core row uses
`worker_threads: 1` and `batch_interval_us: 4000`; the others use the defaults.

## Peak and storm of 0.2.0 on 5 x 3

Both use the default configuration, 40 M accounts and five generators with two participants each, as in
[Benchmarking](../docs/benchmarking.md#existing-clusters-and-several-machines). They read back every key and touched balance. Both measured
the previous release. In `storm`, the three machines of s2 got SIGSTOP at one clock time, for 30 s.

| Measure | Target | Result |
|---|---|---|
| `peak`, 60,000/s, 10 minutes: p50 | 275 ms | 277 ms, **missed** |
| p99 | 400 ms | 395 ms |
| p99.9 | 500 ms | 422 ms; the maximum is 516 ms |
| Misses | 0 | 0 in 36 M sagas, with no change of owner |
| Confirmed read p99 at the worst generator | 250 ms | 150 ms |
| `storm`, 72,000/s, 1.55 M in flight: all shards owned | 1.5 s | 1.14 to 1.21 s by generator |
| All 308,800 inherited sagas terminal | 4 s | 3.50 to 3.60 s |
| Misses; slowest plain transfer | 0; 3 s | 0; 1.64 s |
| Seconds with a p99 above 550 ms at any generator, at the failure | 5 | 3 |
| The same at the site's return | 0 | 1, **missed**: 625 ms at one generator, while the last shards moved back |

The takeover is timed from the generators' last successful poll. CPU steal per machine averaged 0.4 cores during `peak` and reached 0.8. With one
machine at 3 cores, short runs of an earlier build gave 293 to 302 / 436 to 484 ms.
