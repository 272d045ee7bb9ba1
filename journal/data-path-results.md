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
