# Runs of the rebuilt data path

All runs used a quiet 32-core host, the `wan` profile and 5 x 3 nodes, read back 0.1 or 0.2% of the keys, and had no violation. Latencies are p50 / p99 in ms.

## Against 0.2.0

`peak` with 40 M accounts, `--warmup-s 20 --duration-s 60`. The two commits alternated.

| Commit, rate | Run 1 | Run 2 | Run 3 | CPU per saga, µs |
|---|---|---|---|---|
| e83cf72, 200,000/s | 498 / 1,580, with steal 2.2 and 5,523 misses | 367 / 591 | 340 / 458 | 122 to 125 |
| 2dc87c43, 200,000/s | 356 / 473, with steal 0.9 | 309 / 421 | 305 / 419 | 100 to 112 |
| 2dc87c43, 330,000/s | 440 / 644 | 371 / 497 | 370 / 496 | 73 to 74 |

At 330,000/s the new build wrote 178 to 181 B and retained 92 B per transfer and replica, and used 12.7 GiB per site.

## Single runs of 8425fdbe

| Workload | Result |
|---|---|
| `peak`, 60,000/s, 40 M accounts, s2 killed after 30 s | No miss. Before the fault, each second had a p50 of 280 to 293 and a p99 of 391 to 405. Owned after 833 ms, 301,565 sagas finished after 1,071 ms, slowest transfer 1,392 ms. 7.49 GiB per site. |
| The same on 12 cores, without a fault | 400 / 652, slowest 3,472, with 32 owner changes. |
| `hot-payer`, 8 M accounts | p99 432 at 150,000/s; 196,000/s finished of 300,000/s |
| `hot-payee`, 8 M accounts | p99 373 at 150,000/s, 427 at 300,000/s |
| `storm`, 8 M accounts | 309,614 sagas: owned after 992 ms, finished after 2,604 ms, slowest transfer 1,909 ms |
| `noisy-neighbor --flood writes`, 8 M accounts | No miss, p99 453 |

## After groups, credit approvals and the archive

`peak` with 40 M accounts and an 18 s warm-up. Each pair of rows alternated.

| Commit, rate, duration | Run 1 | Run 2 | Run 3 | CPU per saga, µs | Written; retained, B |
|---|---|---|---|---|---|
| f51e4855, 320,000/s, 20 s | 371 / 500 | 354 / 487 | 392 / 590 | 74.2, 75.7, 74.6 | 155 to 167; 84 |
| 67f5dda6, the same | 389 / 521 | 371 / 594 | 390 / 633 | 76.0, 76.6, 74.9 | 169 to 179; 88 |
| e83cf72, 280,000/s, 10 s | 730 / 1,119 | 742 / 1,070 | 423 / 592 | 96.2, 95.5, 96.6 | Not reported; 164 |
| 9f4ea91f, 280,000/s, 60 s | 356 / 482 | 371 / 499 | 348 / 466 | 84.8, 82.2, 85.8 | 175 to 180; 88 |

The features cost 1.3% of CPU, and p99 was higher in each pair. Hold notices were made smaller after 67f5dda6. Rates between 280,000 and 320,000/s were not tried.
On 12fcc929, one run at 330,000/s gave 433 / 648. With an archive it gave 504 / 1,058 and 38,066 misses, at 1.4% more CPU and 205 B written instead of 176.

In [Performance](../docs/performance.md), the rows for 12 cores, `instant`, `storm` and the flood of decisions are from 67f5dda6; `hot-payee`, the flood of entry pages and the
export from 12fcc929; the archive from 9f4ea91f; and the others at 60,000/s and `hot-payer` from 8425fdbe.

## After the corrections for long cycles

`peak` at 350,000/s with 40 M accounts for 20 s, alternating, with no miss. The first run of 08c8b287 reached the 135 s limit of the measurement before it reported.

| Commit | Run 1 | Run 2 | Run 3 | CPU per saga, µs | Written; retained, B |
|---|---|---|---|---|---|
| 08c8b287 | No result | 387 / 519 | 393 / 534 | 71.3, 71.4 | 157; 85 |
| 78baa84e | 404 / 531 | 396 / 533 | 394 / 520 | 72.1, 71.5, 71.4 | 160 to 165; 85 |

The builds do not differ. Checkpoints became twice as frequent afterwards, and `peak` was not repeated at that size.
The rows for `storm` and the step from idle are single runs of 5a846cde. Another `storm` and a `zombie` run reached the measurement's 125 s limit before they reported.

Five runs on 12 cores of a host that other work kept busy had a p99 of 858 (with 14 owner changes) and 487 ms on 08c8b287, and of 517 and 528 ms on 787287e8. The last had 108,552 misses while the shared disk stalled.
Fixed intervals of 6, 9 and 13 ms, and separate threads, did not beat the policy at 340,000/s in one alternating run.

## A possible regression

On one host, `peak` at 280,000/s for 60 s gave 454 / 604, 441 / 593 and 445 / 605 on 8205f0e2, at 89 to 91 µs per saga. A 40 s run of 08c8b287 directly afterwards gave 366 / 488 at 81 µs.
A 25 s run of 8205f0e2 then gave 369 / 502 at 78 µs. It was meant to override two JVM options, but the defaults came later on the command line and still applied.
Steal was at most 0.6 cores. So the host's speed may have changed. If the code is the cause, the candidates are the JVM options of 9849c6eb, the routing of b8480896 and the halved checkpoint interval.

## Where a node's time goes

A profile of three nodes of f51e4855 under `peak` at 240,000/s, with 26,445 samples.

| Work | Share of the node, % |
|---|---|
| Applying entries | 40, of which 7.5 are loops that only wait for account and saga rows |
| Calls, forwarded writes and channel messages from other nodes | 8 |
| Confirmed reads | 5 |
| Routing the gateway's requests | 3 |
| Peer sockets and consensus | 12 |
| HTTP and JSON | 13 |
| WAL, history writes and reads | 7.5 |
| Collector, compiler and timers | 5 |

The kernel has 14% of the samples, and calls through interfaces 3%. Apart from the two loops that wait for rows, no Java method has more than 1%.
