# Scale-out of the rebuilt data path

The target was 4,000,000 transfers/s on 5 x 10 machines of 8 cores. It was missed. [cluster-results.md](cluster-results.md#scale-out) has the method and the
summary, and [separate-machines.md](separate-machines.md#scale-out-of-010) the figures of 0.1.0. All runs used `2dc87c43`, and no report had a violation.

## Every run

Rate in thousands per second: p99 in ms, or the share that got 429. Pool A is the first 50 machines. In pool B, 12 of them with high CPU steal or
high CPU time for the same work were replaced, and in pool C one more. "Skew" is the spread of the generators' starts. `bench --merge` refuses a
skew above 1.2 s, so the histograms of those runs were added by a script, without the misses, and their intervals overlap the adjacent rates.

| Size, pool | Workers | Routed | Skew, s | Results |
|---|---|---|---|---|
| 5 x 10, A | 2 | Yes | 26 | 2,000: 468 to 1,192 by generator; from 3,000, about 2,100 finished. 12 of 15 generators reported in time. |
| 5 x 10, A | 4 | Yes | 6 | 2,400: 502; 3,000: 1,090; 3,500: 5%; 4,000: 19%; 4,500: 19% |
| 5 x 10, B | 4 | Yes | 8 | 2,400: 471; 2,800: 476; 3,200: 538; 3,600: 684; 4,000: 967 and 0.6% |
| 5 x 10, B | 4 | No | 0 | 1,600: 462; 2,000: 504; 2,400: 537; 2,800: 1,177 |
| 5 x 10, B | 5 | Yes | 0 | 2,800: 517; 3,200: 61%; 3,600: 63%; 4,000: 67% |
| 5 x 10, C | 2 | Yes | 21 | 1,800: 566; 2,100: 0.7%; 2,400: 6%. 7 of 10 generators reported in time. |
| 5 x 10, C, with a mean steal of 0.6 cores | 4 | Yes | 4 | 2,400: 4%; 2,800: 18%; 3,200: 11%; 4,000: 25% |
| 5 x 3, B | 4 | Yes | 0 | 840: 456; 1,020: 745; 1,200: 891; 1,380: 1,986; 1,560: 7% |
| 5 x 3, B | 4 | Yes | 0 | 840: 436; 1,020: 454; 1,200: 480; 1,380: 1,301; 1,560: 7% |
| 5 x 1, B, with 3.4 cores of steal on one machine at first | 4 | Yes | | 340: 12%; 400: 640; 460: 567; 520: 849; 580: 2,526 |
| 5 x 1, B | 4 | Yes | | 340: 429; 400: 437; 460: 452; 520: 477; 580: 808 |
| 5 x 1, B | 4 | Yes | | 340: 435; 400: 464; 460: 543; 520: 894; 580: 16% |
| 5 x 1, B | 4 | Yes | | 340: 460; 400: 490; 460: 653; 520: 1,621; 580: 11% |

The skew came from the generators' pre-touched ZGC heaps: the first touch of a guest page cost 4 to 7 s per GB.

## Thread CPU

Mean cores per node on 5 x 10, pool B, with four workers and routing. Workers, cycle threads and consensus are added, because
[cycle threads](shared-cycle.md) replace the other two. The generators started 8 to 16 s after the sampling schedule, so the rates are estimated from the
bytes that they sent. A worker's time is divided between its own thread and a cycle thread, so the busiest thread understates the busiest worker.

| Thousands per second | Node | Workers, cycles and consensus | Of that in cycle threads | Busiest thread of any node | API | WAL | Whole machine | Sent, MB/s |
|---|---|---|---|---|---|---|---|---|
| 2,550 | 2.56 | 1.98 | 0.51 | 0.61 | 0.28 | 0.13 | 3.8 | 35 |
| 2,950 | 2.74 | 2.14 | 0.76 | 0.65 | 0.29 | 0.13 | 4.0 | 40 |
| 3,350 | 2.95 | 2.34 | 1.11 | 0.73 | 0.31 | 0.12 | 4.1 | 45 |
| 3,750 | 3.20 | 2.56 | 1.74 | 0.76 | 0.33 | 0.12 | 4.4 | 50 |

At 400,000/s per node, the four 5 x 1 clusters used 2.98 to 3.44 cores per node. So the channels and links, which grow with the square of the size, cost
at most 15% at that load. A larger cluster instead contains a slower slowest machine.

## Open findings

- **All sites were throttled while one machine was slow.** In the run with five workers, a node of s4 had 4.4 to 4.9 cores of steal. Goodput stayed at 1,320,000 to
  1,360,000/s for the remaining three rates, equally at all five sites, while no thread of any node used more than 0.43 of a core. The node
  alternated between `slow` and `healthy`, and was not ready for 10 s. Admission is meant to ignore the slowest site. Machines of other sites had up to 1.9 cores of steal, as in
  runs without this collapse. [starved-node.md](starved-node.md) has the causes.
- **Cycle threads start on machines with half of their cores idle.** At 2,800,000/s with five workers, 17 of 50 nodes ran mostly in cycle threads,
  and the four busiest nodes had intervals of 10 to 12 ms, against a median of 6 ms. `CyclePolicy` estimates 8 ms per transfer for each millisecond. Whether
  forbidding this raises the highest rate was not tested.
- **Two workers leave an 8-core machine half idle.** Their threads reach 0.9 of a core while the machine uses 3.5 cores. The default does not follow the core count.

## `peak` at 1,000,000/s while a site is killed

The `peak` run used the first 50 machines and read back 0.2% of the keys and balances. Each of its ten generators has its own merchant, so
one merchant gets 1/120 of the credits instead of 1/12. Site s2 got SIGKILL after 12 s and was started 20 s later. All shards had an owner after
1.2 s, and no inherited saga was still crediting after 1.6 s. Its nodes were ready 34 to 40 s after their start, and had taken back 27 of their 40 shards
when the load ended. The worst generator's p99 per second was about 520 ms before the failure, 1,340 ms at it, and mostly 590 to 660 ms without the site.
