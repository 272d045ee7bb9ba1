# The new data path on separate machines

## The questions

One host cannot answer these, because its 15 nodes, the generator and the link proxy share 32 cores and saturate them together.

1. What is the goodput of `peak` on 5 x 3 machines of 4 cores with TLS, and which thread limits it? 0.4.0 finished 606,000/s there, limited by its two workers. The target is 1,500,000/s.
2. What does `scheme` with 3,000 banks reach on the same machines, and does a site's death cause a miss at the other sites?

The smallest cluster for both is 15 nodes of 4 cores and one generator of 8 cores per site.

## Method

`c3e795c8` ran on 20 shared virtual machines (AMD EPYC), with the `wan` round trips, TLS, 60 shards, two workers per node and no ahead-of-time cache. Their network is a tunnel, whose two processes took 0.35 to 0.6 cores of each machine.
Each figure is one run, and none had a violation. The cluster existed for 15 minutes.

    bin/sagaledger bench --cluster cluster.json --generator 1/5 --site s1 --start-at ... --workload peak \
        --rate 60000,600000,900000,1200000,1500000 --warmup-s 12 --duration-s 12 --check-fraction 0.0002

## `peak`

The run at 550,000/s came afterwards, with 22 s of warm-up and 25 s of load. Three values are the median node, the 90th percentile and the worst.

| Offered per s | Finished | p50; p99, ms, by site | us in the nodes | A node's cores | Steal, cores | The last node's time within its site; the median's, ms |
|---|---|---|---|---|---|---|
| 60,000 | All | 235 to 269; 327 to 400 | 197 | 0.8, 1.0, 1.1 | 0.1, 1.6, 1.9 | 22; 9 |
| 550,000 | All | 273 to 364; 375 to 593 | 45 | 1.7, 1.9, 2.0 | 0.1, 0.5, 0.7 | 33; 20 |
| 600,000 | 37,000 misses | 303 to 411; 594 and more | 44 | 1.8, 2.1, 2.2 | 0.1, 0.7, 0.8 | 185; 26 |
| 900,000 | 649,000 | Refusals | 47 | 1.9, 2.5, 2.5 | 0.1, 0.4, 0.8 | 647; 39 |
| 1,200,000 | 642,000 | Refusals | 50 | 2.1, 2.5, 2.5 | 0.1, 0.6, 0.7 | 1,326; 61 |
| 1,500,000 | 674,000 | Refusals | 47 | 2.0, 2.4, 2.5 | 0.1, 0.4, 0.9 | 1,171; 56 |

| At 550,000/s, ms | p50, p99 | Node's mean |
|---|---|---|
| Gateway to worker | 1.8, 23 | 2.3, 5.5, 5.6 |
| Forwarding to the owner | 52, 99 | 52, 65, 67 |
| Waiting for the entry | 4.5, 16 | 5.7, 8.2, 8.6 |
| Commit, at the owner | 79, 124 | 77, 111, 112 |
| Commit to apply | 1.9, 25 | 2.5, 5.9, 6.0 |
| Channel hop | 5.5, 25 | 6.0, 9.2, 9.6 |
| Response | 3.7, 9.3 | 3.8, 3.8, 4.0 |

The network's limit for two commits was 179 / 278 ms. At that rate, the three threads of the cycle and the workers computed for 38% of the time, sent for 4%, waited for a core for 8% and were idle for 50%.

**The goodput is about 650,000/s, against 606,000 for 0.4.0 in another pool and a target of 1,500,000.** Two things stand in the way:

- **The slowest machines.** In an overload the median node used half of its machine, and its worker threads were idle for 37% of the time. The last node was over a second behind, with two threads waiting for a core. Every replica applies every
  command of its shards, and admission follows the slow ones. Nothing has changed there yet.
- **The CPU time.** 60 cores at 1,500,000/s leave 40 us for everything. The nodes alone take 45, and the tunnel more than 10.

## `scheme`

These runs had 3,000 banks and 10 M accounts. The first generator has 46% of the load.

| Offered per s | Finished | p50; p99, ms, by generator | Misses | Events' p99 at the first, s | us in the nodes | Allocated, kB |
|---|---|---|---|---|---|---|
| 30,000, the first load | All | 565 to 666; 871 to 982 | 0 | 5.6 | 655 | 109 |
| 60,000 | 60,000 | 748 to 844; 1,342 to 1,459 | 448 | 47 | 397 | 87 |
| 100,000 | 49,000 | Collapse | 1,489,000 | 33 | 528 | 263 |
| 30,000, afterwards, for 42 s | All | 517 to 627; 765 to 868 | 0 | 2.0 | | |

In the first three, the last node was in the site that receives half of the requests, and had three to seven threads waiting for a core. At 100,000/s the first generator had used all of its file descriptors and was 3.3 s behind, so that row does not measure the nodes alone.
No node halted.

**The death of a site was not measured.** It was scheduled by the clock, and the generators needed a minute longer to prepare than planned, so the site had died and returned before the last run began. A fault must be timed from the generators' own start.
