# A hundred machines

## The questions

0.4.0 finished less on 5 x 20 machines than on 5 x 3, and its nodes used a core at any rate. One host cannot run 100 nodes with cores of their own, so only machines can answer these:

1. Which costs of a node grow with the number of nodes in its site, and what do they add to the latency? The smallest cluster with the target's fan-out is 5 x 20 machines of 4 cores.
2. With local backpressure and the routing around slow machines, is the goodput per machine of 5 x 20 at least 75% of that of 5 x 3 in the same pool? Does it hold at twice the capacity, and while a site dies?
3. What limits `scheme` with 3,000 banks in the target's shape, 5 x 10 machines of 8 cores? Fewer nodes do not have its traffic between all owners and all relays, and smaller ones do not load a node's single threads as much.

## Method

The machines were shared virtual ones (AMD EPYC) with the `wan` round trips, TLS and no ahead-of-time cache. Their network is a tunnel, whose processes run on the same cores, so a packet costs more than on a real one. Each figure is one run, and no run had a violation.
Three values are the median machine, the 90th percentile and the worst. `peak` had one generator in each site. The generators of `scheme` had no delay to any site.

## Before: the cluster-wide controller

### `peak` on 5 x 20, with 120 shards and 20 M accounts

The build, `7dc0ca94`, had neither local backpressure nor the routing around slow machines. Each rate ran for 20 s after a warm-up of 20 s. The network's limit was 173 / 272 ms.

| Offered per s | p50 / p99, ms | Misses | us in the nodes | A node's cores | Steal, cores | Last node's time within its site; the median's, ms |
|---|---|---|---|---|---|---|
| 60,000 | 276 / 557 | 0 | 1,198 | 0.7, 0.8, 0.9 | 0.2, 0.8, 2.3 | 64; 14 |
| 500,000 | 315 / 1,049 | 23,111 | 173 | 0.9, 1.0, 1.2 | 0.3, 1.1, 2.3 | 166; 21 |
| 1,000,000 | 359 / 4,851 | 401,238 | 101 | 1.0, 1.2, 1.4 | 0.2, 0.9, 1.9 | 104; 25 |

The last node was the same each time, and had about two cores of steal. At 1,000,000/s one generator was also up to 1.9 s behind. The threads of the cycle and the workers were idle for 65% of the time.

**The cost that grows is packets.** A node sent about 10,000 per second at any of these rates, and 3,400 without load. The tunnel and the kernel took 1.4 cores for them, twice the node itself. A hop within a site took 7.5 ms instead of 2.2 on one host,
and a transfer has about seven.

| One node's packets in 246 s, of which 120 under load | Data | Sessions' acknowledgements | TCP's own |
|---|---|---|---|
| To the 19 nodes of its site, with the load reports | 550,000 | 162,000 | 245,000 |
| To the 4 that share its shards | 132,000 | 26,000 | 53,000 |
| To the other 76: relays' heartbeats, tokens and statistics | 273,000 | 159,000 | 174,000 |
| Datagrams to all: load reports, heartbeats, probes and their acknowledgements | 566,000 | | |

So a session now acknowledges every 250 ms instead of 25 unless a congestion window waits for it. A second run, with cycles of 10 ms, did not start, because its configuration had the key outside `tuning`.

### `scheme` on 5 x 10, with 100 shards, 16 M accounts and 16 generators

The build, `0ff4a069`, had the routing around slow machines and the rarer acknowledgements. Each rate ran for 25 s after a warm-up of 30 s.

| Offered per s | Finished | p50 / p99, ms | Misses | us in the nodes | A node's cores | Steal, cores |
|---|---|---|---|---|---|---|
| 100,000 | All | 420 / 1,642 | 0 | 835 | 1.6, 2.1, 2.5 | 0.3, 2.2, 3.1 |
| 300,000 | 224,000 | 1,633 / misses | 2,915,000 | 517 | 2.3, 2.8, 3.0 | 0.3, 1.4, 3.4 |

| Finding | Evidence | Change |
|---|---|---|
| At 300,000/s the cluster refused payments and verdicts while three or four cores of most machines were idle | 2.3 M answers of 429, and 600,000 expired payments | [Local backpressure](local-backpressure.md) |
| Pages of entries had a p99 of 5.6 s at 100,000/s | A replica ran one read per bank at a time, and a read ends in a later cycle. By calculation the largest bank needed 160 per second and replica, for the details of its pages. | Small reads run together, up to 64 records |
| A node sent 12,000 to 22,000 packets per second | Every relay answers almost every worker in each cycle | Acknowledgements of lines are collected for 25 ms |
| The p99 at 100,000/s | Most seconds had 570 to 710 ms. One generator with streams of the largest bank had a p99 of 1.9 s for its verdicts, against 0.2 s at the others. | None in the product |

## After: local backpressure

These builds had [local backpressure](local-backpressure.md) as it was shortly before `38a5f3b3`. Each rate ran for 12 or 14 s, after a warm-up as long. All runs are from one pool, which grew from 15 to 100 nodes.

### 5 x 3, against the controller

| `peak`, 60 shards, 5 M accounts | `6751f730`, with the controller | With local backpressure and the routing around slow machines |
|---|---|---|
| 450,000/s on a cold cluster: p50 / p99, ms | 382 / 2,008 | 309 / 614 |
| 450,000/s again | 132,838 misses | 319 / 733, no miss |
| 650,000/s offered: finished | 512,000 | **610,000** |
| us in the nodes there; a node's cores | 66; 2.2, 2.6, 2.7 | 50; 2.1, 2.3, 2.5 |
| Steal there, cores | 0.1, 1.1, 1.4 | 0.1, 0.3, 1.7 |
| Owner changes | 16 | 21 |

This pool was slower than [the previous one](machines-two-commits.md), in which the controller had finished 650,000/s. The first run of the new build therefore looked like a regression, until this control. That run, with 10 M accounts, finished
505,000, 537,000 and 595,000/s of 750,000, 1,000,000 and 1,500,000. Those figures are scaled from four of its five generators, because the last had not finished its checks when the run was stopped. It had 50 owner changes.

Two runs in between did not start. They reused the cluster's id with its initial disks, which the nodes' disk witnesses rightly took for a rollback.

### 5 x 20, with 200 shards, 45 M accounts and 15 generators

| Offered per s, in this order | Finished | Misses | us in the nodes | A node's cores | Steal, cores | Cycle and workers: computing and sending; waiting for a core; idle |
|---|---|---|---|---|---|---|
| 1,400,000, on a cold cluster | 1,391,000 | 330,000 | 105 | 1.4, 1.6, 1.9 | 0.1, 0.6, 2.3 | 33; 21; 47% |
| 2,400,000 | 2,250,000 | 783,000 | 74 | 1.7, 1.9, 2.1 | 0.1, 0.6, 1.6 | 40; 26; 34% |
| 3,200,000 | **2,433,000** | Refusals | 78 | 1.9, 2.1, 2.2 | 0.2, 0.5, 1.5 | 42; 31; 27% |
| 5,000,000 | 2,390,000 | Refusals | 81 | 2.1, 2.3, 2.3 | 0.2, 0.4, 1.8 | 46; 33; 21% |
| 1,500,000 | All | 539 at 14 generators | 88 | 1.5, 1.7, 1.8 | 0.1, 0.4, 1.4 | 35; 20; 44% |
| 1,200,000; all nodes of s2 are killed after 3 s | All | **0** | 92 | 1.4, 1.6, 1.8 | 0.1, 0.5, 1.8 | 31; 18; 51% |

One generator had 3 cores of steal, fell 26 s behind in the overload, and had not caught up in the last two rows. The other 14 had a p99 of 660 to 1,040 ms in the fifth row. During the site's death their p99 was 900 to 1,310 ms, and their slowest transfer took 1.6 to 2.5 s.

| At 2,400,000/s, ms | p50, p99 | Node's mean |
|---|---|---|
| Commit, at the owner | 107, 266 | 110, 147, 247 |
| Commit to apply | 6, 405 | 13, 83, 270 |
| Channel hop | 19, 350 | 37, 80, 174 |
| All phases within a site | | 82 for the median node, and 788 for the last, whose threads waited for cores |

**A machine of 5 x 20 finishes 60% of what one of 5 x 3 does,** against 10 to 29% for 0.4.0 and a target of 75%. At twice the capacity the goodput stays at 98% of its maximum. What stands in the way:

- **Packets.** A node still sends 10,000 per second, against 4,000 to 7,000 in the small cluster, so the kernel and the tunnel take 1.2 of its 4 cores. The cycles are already 9 ms long there.
- **Smaller batches.** A saga costs the cycle and the workers 52 us instead of 35, because each node's traffic is divided among 19 peers and 200 shards.
- **Handovers.** There were 396 in 170 s, and 6 to 15% of the nodes counted as stragglers at any time. Their cost was not measured.

## The target size

4. With local backpressure, what does `scheme` with 3,000 banks reach on 5 x 10 machines of 8 cores, and what happens when a site dies? Can the generators create a billion accounts in minutes? No smaller cluster has the heap for them.

**A billion accounts ran at 200,000 payments/s without a miss. Higher rates and the death of a site were not measured, because the disks reached their reserve.**

The cluster had 100 shards, five workers and a heap of 16 GiB per node, and 28 generators. The build was `8b84c035`. It took three attempts:

| Attempt | Result | Cause |
|---|---|---|
| 1 | The creation stopped at 450 M accounts | `bench` gave each 20,000,000, which exceeds a currency's limit of 2^53. |
| 2 | It stopped at 760 M, because some requests had had no result for 90 s | Not found; see [F530](bugs/F530-account-creations-get-no-result.md). The balances added up to the whole limit. |
| 3 | All accounts in about four minutes, with a quarter of the limit | |

| `scheme`, 18 s after a warm-up of 18 s | |
|---|---|
| 200,000/s: p50 / p99 / slowest, ms | 463 / 789 / 3,811, no miss |
| Pages of entries, p99 at the first generator | 471 ms, where the earlier build had 5.6 s |
| Events, p99 there | 957 ms |
| us and allocation in the nodes | 568; 90 kB, of which the cycle and the workers 274, and the API 157 |
| A node's cores; steal | 2.2, 2.8, 3.1; 0.3, 1.1, 2.7 |
| Cycle and workers: computing; sending; waiting for a core; idle | 16; 3; 4; 78% |
| Channel hop, p50 and p99, ms | 9, 35 |
| State per node | 7.2 of 11.4 GB |
| Nodes that counted as stragglers in samples of 5 s | None, with the longer confirmation of `ef844fd5` |

At about 350,000/s, during the warm-up of the next rate, the shards began to refuse payments with `capacity_exceeded`, and later refused all. The data directory was on a volume of 270 GB with 24 GB free. A node reserves 1 GiB plus its heap, or a tenth
of the volume if that is less, which was 17 GB here. The accounts' history and the WAL had taken the other 7. So the product did what it documents, and the plan was wrong: such a run needs 30 GB free, or a volume of its own, of which only a tenth is reserved.
For the same reason no generator could finish its last check, which creates a hold, and each reported that as its only violation. The checks of the keys, the balances and the audit had passed.

Afterwards all nodes were killed, and started with an empty page cache and no ahead-of-time cache. They were ready after **25 to 31 s**, and those of the site that had been dead for three minutes after 39 to 43 s. The target is 20 s. No payment had committed for about four minutes before, so this is not a restart under load.

### With volumes of their own

5. What limits `scheme` between 200,000 and 600,000/s in this shape, and does it survive the death of a site and a machine at that rate with a billion accounts? How long do a deep audit, a rebuild and the backup of a node's shards take there?
   The rates need the 400 cores, and the accounts need the heaps. A short run with few accounts finds the rate first.
6. Why did the largest bank's payments wait for seconds in its own site at 600,000/s, and which collector settings suit such a node? 5 x 2 machines at 120,000/s have the same load per node and shard, which one shared host cannot give.

Each node had a volume of 22 GB, five workers and a heap of 16 GiB. The machines' memory is backed on its first use, which took up to 8 s per GB, so later runs pre-touched the heaps.

#### The rate, with 20 M accounts

`7c4bec05` with its ahead-of-time cache, 20 generators and no fault. Each rate ran for 15 s after 15 s, and there was no violation.

| Offered per s | Finished | p50; p99 at the generators, ms | Misses | us in the nodes | A node's cores | Steal, cores | Cycle and workers: running; waiting for a core; idle |
|---|---|---|---|---|---|---|---|
| 300,000 | 297,000 | 580 to 890; 1,700 to 4,800 | 0 | 413 | 2.3, 3.1, 3.6 | 0.5, 2.4, 3.5 | 19; 9; 72% |
| 450,000 | 386,000 | 780 to 7,000; misses | 224,000 | 332 | 2.9, 4.0, 4.8 | 0.3, 2.0, 4.5 | 23; 11; 66% |
| 600,000 | 617,000, with the backlog | 830 to 1,130; 10,000 to 12,500 | 76,000 | 279 | 3.2, 4.5, 5.0 | 0.2, 1.2, 3.3 | 28; 17; 55% |

So the cores suffice for 600,000/s, and the tail did not come from a lack of them:

| Finding | Evidence | Change |
|---|---|---|
| Most misses were payments that expired at two banks | Their two generators had over 4 cores of steal, and fell 8 s behind | The generators' heaps are pre-touched |
| Every node paused for about 7% of the time | The young generation grew to 6 GB, and pauses took 101 ms at the median and 253 at p99 | A pause goal of 30 ms: about 30 ms at the median |
| The largest bank's pages took 4 s, or got 429 after 10 s | By calculation it needs 2,200 records per second from each replica of its site, which ran 64 per round trip | 512 at a time |
| Its events were up to 20 s late | They shared that queue | [A queue of their own](scheme-repeats-and-costs.md) |
| A fifth of all payments waited over 3 s before their first step | Only in that bank's site, whose gateways' mean was 0.75 s longer | See below |

#### The write window, on 5 x 2 machines

These runs had 20 shards, 600 banks and 120,000/s, and logged each replica's window. They are single runs on machines whose steal varied from 0 to 2 cores.

| Admission | p99 at the four generators | Misses | Writes that counted as beside a flood, on the busiest nodes |
|---|---|---|---|
| Unchanged | 20 to 24 s | 9,000 | Up to 30% |
| No bank counts as a flood | 3.4 to 7.4 s | 550 | |
| That, and targets that are 150 ms higher | 2.7 to 4.6 s | 0 | |

The largest bank submits its own verdicts, and banks with endpoints do not, so it had 1.2 times the writes of all others. Any burst passed the factor of 1.4, and the window then aimed at a delay of 25 ms, which is less than the nodes' own batching adds.
A payment and a decision now count once. The higher targets were not kept, because the gain is within the variation, and they delay the first 429 of a real overload.

The busiest site's nodes used 5 cores and the tunnel 1.5, so **600,000/s leaves those machines no room for steal.** A last run had 100 M accounts per node, and one of them had 3.5 cores of steal. Both nodes of that site then lagged and stopped serving,
the second just after a profiler was attached. Another site was stopped as well, and 10% of the payments missed, without a violation. A node that had been away for 30 s needed snapshots, and was ready after 54 s.

| Wrong guess | What happened |
|---|---|
| Frequent short stalls shrink a window faster than it grows | The model showed no queue under such stalls. Shrinking only after 360 ms of delay broke three of its bounds, and was not committed. |
| A decision can count as half of a write | The model then missed floods of decisions. |
| 5 x 2 machines with all 3,000 banks are a fifth of the target | Each node then has five times the connections. That run, on cold JVMs, collapsed. Its 422 violations were sagas that had started just before their lookup, after their clients had given up; the check now lets them finish. |

#### A billion accounts

| Attempt | Result |
|---|---|
| 1, 2 | The creation failed with [F530](bugs/F530-account-creations-get-no-result.md), which these runs explained. |
| 3 | At 540 M accounts, 13 nodes crashed with [F700](bugs/F700-cache-has-code-of-another-processor.md). |
| 4 | All accounts in 425 s, and the load below |

**A billion accounts and 3,000 banks ran at 400,000 payments/s through the death and return of a site and one more machine, with 12,337 misses among 80 M requests. 600,000/s overloaded the busiest site.**

The build was `bfb4b9d5`, with the options that fix F700, and 20 generators. This pool's processors lacked AVX-512, unlike those of the runs above. The nodes of s2 were stopped with SIGSTOP, and killed before their restart.
**The cluster was given back during the final checks,** so these figures are sums and medians of the generators' progress lines, there is no time table, and the misses have no causes or sites. They include reads.

| Seconds | Offered per s | State | Finished per s | Median second's p50; p99, ms | Misses |
|---|---|---|---|---|---|
| 0 to 15 | 400,000 | No fault | 398,000 | 658; 1,834 | 0 |
| 15 to 25 | | s2 is dead | 397,000 | 803; 2,120 | 159, all in the last second |
| 25 to 41 | | s4n3 is dead too | 402,000 | 765; 1,327 | 1,121, all in three seconds |
| 41 to 100 | | Both have restarted, and catch up | 399,000 | 821; over 3 s | 11,057 |
| 125 to 150 | 600,000 | Three nodes of s2 still catch up | 504,000 | 1,699; over 3 s | 1.4 M |
| 150 to 225 | | The generators fall up to 27 s behind, and two run out of descriptors | 405,000 | Over 3 s | 10 M |

| Median machine, 90th percentile, worst | A node's cores | In s1 | Steal, cores |
|---|---|---|---|
| 400,000/s without a fault | 3.1, 4.0, 4.6 | 4.0, 4.5, 4.6 | 0.2, 1.1, 4.8 |
| 600,000/s | 4.2, 5.1, 5.5 | 5.1, 5.3, 5.5 | 0.2, 0.6, 2.7 |

- **What limits it** is the CPU time of the site that gets half of the requests. With the tunnel, its machines had one idle core. Seven of its ten nodes counted as stragglers, and their clients then overloaded the next site.
- **The return costs more than the death.** Every restarted node needed snapshots, because a log holds about 30 s at this rate. Eight were ready after 48 to 73 s, and three only after 151 to 240 s, in the overload.
- Collector pauses took 26 ms at the median, 45 at p99 and 53 at most, and 2.9% of the time. No node crashed in 1,675 concurrent markings.
- The checks during the load found no violation. One generator finished its checks of keys, balances and the deep audit, with the two violations of [F701](bugs/F701-abandoned-payments-start-minutes-later.md).
- The rebuild of a wiped node and the backup of a node's shards were **not measured** at this size; [one host](large-shards.md) has them for a node's share.

The mistake of the plan was to put the overload into the same run as the rate that could pass. Reading back its ten million misses took longer than the time that remained.
