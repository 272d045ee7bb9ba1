# Where the time goes

The main job is `peak`: a participant submits a transfer at any site and gets its terminal outcome. "us" is CPU time per saga, summed over all five replicas.

## How it is measured

The nodes [time their phases and threads](../docs/monitoring.md#metrics) all the time, and `bench` [prints the table](../docs/internals/bench.md#time-table).

| Question | Choice | Rejected |
|---|---|---|
| What is timed | Batches, every seventh entry, one proposal per shard at a time, and one frame in 128 | Single requests. Nine clock reads and histogram updates each would, by estimate, cost a tenth of the CPU limit below. |
| A hop between two machines | Half the round trip of a probe through the same queues | A send time in each frame, which is only as good as the machines' clocks |
| The threads' states | The kernel's counters, read at a scrape | Clock reads around each step, which cannot tell computing from waiting for a core |
| Where the hooks are | In the adapters between the threads, and one line in `Owner` | Inside the write path, which changes more often |

Samples are weighted by entry or frame, not by transfer. `forward` omits the fifth of the writes whose owner is local. The limits come from the probes' least round trips, which exceed the network's by 1 to 3 ms.

## The limits

| Limit | Value | How it is counted |
|---|---|---|
| Any majority commit, p50 / p99 | 60 / 100 ms | The round trip from the client's site to its second nearest, on the `wan` profile |
| A debit and then a credit | 170 / 270 ms | The way to the payer's owner and two commits in a row, over all 125 choices of three sites |
| The three commits of 0.4.0 | 250 / 350 ms | The same with the settling commit |
| CPU | 4.6 us, or 2.8 on an idle host | An earlier measurement of a standalone program that does only the unavoidable work, on 30 cores at once |
| One host's disk | 1,720 MB/s, or 1,870,000 transfers/s at 184 B per replica | 15 writers that append 1 MiB and sync. Each 5 s of 40 s had 1,708 to 1,775 MB/s, 69 GB in all. An earlier host of the same type sustained only 480 MB/s, or 520,000/s. |

## `06f680ff`: the data path of 0.4.0

One run each on a 32-core host, with 5 x 3 nodes, 40 M accounts and the ahead-of-time cache, for 30 and 25 s. Neither had a miss or a violation.
**The first run had 5.5 cores of steal**, which raised its latency and lengthened its cycles. Without steal, 0.4.0 had 285 / 395 ms on 21 cores there.

| | 60,000/s | 280,000/s |
|---|---|---|
| Transfer, p50 / p99 | 311 / 424 ms | 351 / 533 ms |
| Times the limit of two commits | 1.8 / 1.6 | 2.1 / 2.0 |
| CPU with the generator and the proxy | 312 us, 18.7 cores | 86 us, 24.0 cores |
| Times the limit | 68 | 19 |
| A node's cores: median, 90%, worst | 1.11, 1.12, 1.12 | 1.43, 1.45, 1.46 |

| Phase, ms | Per transfer | 60,000/s: p50, p99 | Node's mean: median, 90%, worst | 280,000/s: p50, p99 | Node's mean |
|---|---|---|---|---|---|
| Gateway to worker | 1 | 0.8, 6.2 | 1.1, 1.1, 1.1 | 2.5, 15.8 | 3.1, 3.3, 3.3 |
| Forwarding to the owner | 0.8 | 51, 98 | 48, 62, 63 | 51, 99 | 49, 63, 66 |
| Waiting for the entry | 3 | 1.5, 12.1 | 2.2, 2.3, 2.3 | 5.3, 18.1 | 6.2, 6.4, 6.5 |
| Commit, at the owner | 0.6 | 77, 124 | 74, 112, 112 | 78, 142 | 76, 114, 114 |
| Commit, at a follower | 2.4 | 79, 116 | 80, 87, 88 | 82, 132 | 82, 90, 90 |
| Commit to apply | 3 | 1.1, 7.1 | 1.5, 1.5, 1.5 | 2.9, 22.2 | 3.7, 4.0, 4.2 |
| Apply of an entry | 3 | 0.05, 0.4 | 0.05, 0.05, 0.05 | 0.2, 1.1 | 0.25, 0.26, 0.26 |
| Channel hop, or to and from the replica | 2, and up to 2 | 1.9, 8.3 | 2.2, 2.3, 2.3 | 4.8, 15.4 | 4.9, 5.5, 5.5 |
| Response | 1 | 1.7, 6.9 | 1.9, 2.1, 2.1 | 1.6, 6.0 | 1.8, 1.8, 1.8 |

Each cell below has the value at 60,000/s and then at 280,000/s. At least two of the five cycle threads are parked at any time, because they belong to another thread mode.

| Threads per node | Computing, % | Sending or syncing, % | Waiting for the disk, % | For a core, % | Idle, % | us | Allocated B |
|---|---|---|---|---|---|---|---|
| 5 for workers, consensus and sockets | 13.7; 20.5 | 2.9; 1.4 | | 12.2; 3.0 | 71; 75 | 206; 58.3 | 27,110; 17,445 |
| 1 API | 8.9; 16.0 | 3.3; 2.8 | | 11.4; 6.9 | 76; 74 | 30; 10.0 | 1,131; 981 |
| 1 WAL | 2.5; 1.8 | 5.3; 3.3 | 58.3; 7.3 | 22.2; 14.2 | 12; 74 | 20; 2.7 | 75; 8 |
| 8 storage | 0.2; 0.4 | 0.1; 0.2 | 0; 0 | 0.5; 1.1 | 99; 98 | 6.5; 2.4 | 920; 431 |
| Collector, compiler and others | | | | | | 13.6; 3.1 | 517; 128 |
| The generator and the proxy | | | | | | 35.5; 8.9 | |

**The last node** was s5n2 both times, with 9.2 and 20.9 ms in the phases within a site, against the median's 8.9 and 19.9. Its CPU time, disk and steal were the median's.
So one host has no tail of nodes. The worst commit times belong to s5, which is furthest from the others.

**Conclusion.** Most of the latency is the network under three commits, so only fewer commits shorten it much. The machines are busy, and at 60,000/s nearly three quarters of
their work is a [cost per cycle](fixed-costs.md), because the same saga costs 86 us in larger batches.

## `96ecb0cd`: rows, channels and the ordered cycle

0.4.0 (`22602e56`) and `96ecb0cd` ran alternately on one 32-core host, each with its ahead-of-time cache:

    bin/sagaledger bench --workload peak --rate 60000,280000 --warmup-s 15 --duration-s 20 --check-fraction 0.001

`96ecb0cd` also ran a third rate, which gave its nodes larger heaps: a site had 12.8 GiB instead of 11.7.
**In its first two runs a node exited without a fault**, s1n1 and then s1n2, so those ran on 14 nodes. That was the only violation. The nodes' logs were not kept. A separate reproduction
showed [F351](bugs/F351-wal-reopens-deleted-file.md), which was fixed after these runs.

| Offered | Version, run | Finished/s | p50 / p99, ms | Misses | Reads' p99 | Cores | us | Allocated, B | Written, B | Steal, cores |
|---|---|---|---|---|---|---|---|---|---|---|
| 60,000/s | 0.4.0, 1 | All | 294 / 407 | 0 | 151 | 20.1 | 336 | | 380 | 2.5 |
| | 0.4.0, 2 | All | 283 / 393 | 0 | 143 | 21.1 | 352 | | 459 | 0 |
| | 0.4.0, 3 | All | 283 / 394 | 0 | 144 | 21.6 | 360 | | 443 | 0 |
| | New, 1 | All | 325 / 446 | 0 | 197 | 13.3 | 223 | 18,452 | 291 | 2.8 |
| | New, 2 | All | 305 / 439 | 0 | 178 | 12.3 | 205 | 19,580 | 358 | 0.1 |
| | New, 3 | All | 298 / 408 | 0 | 147 | 11.0 | 183 | 19,997 | 332 | 0 |
| 280,000/s | 0.4.0, 1 | 270,258 | 728 / infinite | 470,671 | Infinite | 24.3 | 90 | | 181 | 5.7 |
| | 0.4.0, 2 | All | 546 / 778 | 0 | 362 | 23.7 | 85 | | 177 | 3.7 |
| | 0.4.0, 3 | All | 364 / 513 | 0 | 210 | 24.1 | 87 | | 187 | 0.3 |
| | New, 1 | 251,693 | 757 / infinite | 1,171,293 | Infinite | 20.9 | 83 | 11,472 | 170 | 8.8 |
| | New, 2 | All | 412 / 562 | 0 | 255 | 22.7 | 81 | 11,775 | 171 | 1.1 |
| | New, 3 | All | 352 / 478 | 0 | 192 | 24.2 | 87 | 12,225 | 184 | 0 |
| 350,000/s | New, 1 | 257,303 | 774 / infinite | 3,773,392 | Infinite | 21.9 | 85 | 11,179 | 171 | 7.2 |
| 420,000/s | New, 2 | 388,615 | 725 / infinite | 895,562 | Infinite | 27.7 | 71 | 11,719 | 182 | 0.1 |
| 500,000/s | New, 3 | 465,057 | 614 / infinite | 1,078,029 | Infinite | 29.5 | 63 | 11,708 | 181 | 0 |

Every miss was a refusal. Over all of a run's rates, 0.4.0 retained 85 B per transfer and replica each time, and the new version 82, 84 and 91. The second new run had four owner changes, and a transfer of 1.6 s at 60,000/s.
0.4.0 does not report its allocation; the table of `06f680ff` above has 29,800 and 19,000 B. Only the third pair had all nodes and little steal, so **each comparison rests on one pair of runs**.

The three columns below come from different runs. The first two omit the exited node, and had 2.8 and 1.1 cores of steal. A node's mean is the median, 90% and worst.

| Phase, ms | 60,000/s, run 1: p50, p99 | Node's mean | 280,000/s, run 2 | Node's mean | 500,000/s offered, run 3 | Node's mean |
|---|---|---|---|---|---|---|
| Gateway to worker | 1.6, 6.0 | 1.8, 1.9, 2.0 | 2.8, 22 | 3.9, 4.3, 4.8 | 9.8, 126 | 19, 27, 28 |
| Forwarding to the owner | 44, 97 | 47, 61, 62 | 49, 99 | 53, 66, 67 | 69, 156 | 74, 86, 89 |
| Waiting for the entry | 1.0, 4.5 | 1.1, 1.2, 1.4 | 7.5, 22 | 7.8, 8.0, 9.1 | 11, 28 | 11, 12, 12 |
| Commit, at the owner | 78, 125 | 75, 113, 114 | 93, 155 | 85, 122, 122 | 98, 222 | 97, 135, 136 |
| Commit, at a follower | 83, 120 | 82, 90, 90 | 89, 124 | 90, 95, 96 | 96, 239 | 101, 109, 109 |
| Commit to apply | 0.9, 4.4 | 1.1, 1.1, 1.2 | 2.8, 23 | 4.0, 4.5, 5.1 | 11, 127 | 20, 27, 29 |
| Apply of an entry | 0.05, 0.2 | 0.1, 0.1, 0.1 | 0.2, 3.5 | 0.3, 0.3, 0.4 | 0.4, 5.7 | 0.7, 0.7, 0.8 |
| Channel hop | 3.4, 7.9 | 3.4, 3.5, 3.5 | 6.9, 24 | 7.4, 7.8, 8.4 | 19, 102 | 23, 29, 33 |
| Response | 1.7, 5.3 | 1.7, 1.9, 2.0 | 1.7, 7.9 | 2.0, 2.2, 2.2 | 2.2, 18 | 3.2, 3.3, 3.8 |
| A node's cores | | 0.80, 0.83, 0.88 | | 1.42, 1.49, 1.53 | | 1.78, 1.82, 1.83 |

Each cell has the values of the same three runs.

| Threads per node | Computing, % | Sending or syncing, % | Waiting for the disk, % | For a core, % | Idle, % | us | Allocated B |
|---|---|---|---|---|---|---|---|
| 3 for the cycle and the workers | 15; 32; 41 | 2.0; 2.2; 1.9 | | 1.5; 15; 22 | 81; 51; 36 | 122; 52; 41 | 15,730; 10,268; 9,877 |
| 1 API | 9; 20; 26 | 3.3; 2.8; 2.9 | | 3.4; 13; 29 | 84; 65; 42 | 29; 11; 9.4 | 1,090; 926; 1,008 |
| 1 WAL | 2.1; 1.4; 1.1 | 4.0; 3.2; 2.5 | 12; 8; 10 | 15; 11; 16 | 67; 76; 71 | 14; 2.3; 1.2 | 39; 6; 3 |
| 8 storage | 0.3; 0.5; 0.8 | 0.1; 0.2; 0.3 | | 0.3; 1.2; 2.9 | 99; 98; 96 | 6.8; 2.5; 2.9 | 1,191; 427; 714 |
| Collector, compiler and others | | | | | | 17; 4.2; 2.8 | 403; 148; 107 |
| The generator and the proxy | | | | | | 33; 9.2; 5.9 | |

**The last node** spent 9.6, 30 and 106 ms in the phases within a site, against the median's 9.1, 25 and 77. At 60,000/s it had more work, and at 280,000/s more of its threads waited for a core. The table named no cause at 500,000/s.

**What stands in the way.**

- **CPU, for the rate.** Saturated, the host finishes 465,000/s at 63 us, which is 14 times the limit. 600,000/s needs at most 53. The workers and the cycle take 41, and allocate 9.9 kB of the 11.7. The nodes write 420 MB/s, which is near the limit of the slower disk above.
- **No gain shows at 280,000/s**, where both versions took 87 us. The cycle lengthens only once threads wait for a core, which probably turns any saving into shorter cycles there. The saturated rate of 0.4.0 was not measured.
- **Three commits, for the latency.** 298 / 408 ms at 60,000/s is 1.75 and 1.5 times the limit of two commits, and 1.2 times that of three.
- The p99 passes 500 ms above 280,000/s. No run between that and 420,000/s was free of steal.

## `5095b8a4`: two commits

`3d0c2280`, with three commits, and `5095b8a4` ran alternately on one 32-core host, with 40 M accounts and their ahead-of-time caches:

    bin/sagaledger bench --workload peak --rate 60000,420000,R --warmup-s 12 --duration-s 12 --check-fraction 0.0002

Only the new version ran the third rate. No run had a violation or an owner change. Steal was 0.1 cores in the first old run at 420,000/s, and otherwise 0.
The versions differ by more than the third commit, so these are not one change's gains. **The intervals are 12 s, and the headline's target is for 60 s.**

| Offered | Version, run | Finished/s | p50 / p99, ms | Misses | Holds', decisions', reads' p99 | Cores | us | Allocated, B | Written, B |
|---|---|---|---|---|---|---|---|---|---|
| 60,000/s | Old, 1 | All | 300 / 411 | 0 | 411, 406, 149 | 12.3 | 206 | 20,277 | 331 |
| | Old, 2 | All | 299 / 408 | 0 | 408, 404, 148 | 10.9 | 182 | 19,884 | 316 |
| | Old, 3 | All | 298 / 408 | 0 | 408, 404, 148 | 11.1 | 186 | 19,913 | 319 |
| | New, 1 | All | 219 / 315 | 0 | 204, 302, 185 | 12.1 | 202 | 15,387 | 283 |
| | New, 2 | All | 218 / 314 | 0 | 204, 302, 184 | 11.6 | 193 | 15,406 | 285 |
| | New, 3 | All | 220 / 316 | 0 | 205, 303, 177 | 13.2 | 221 | 15,844 | 303 |
| 420,000/s | Old, 1 | 407,657 | 640 / infinite | 217,540 | Infinite, 1,048, infinite | 29.9 | 73 | 11,502 | 162 |
| | Old, 2 | 411,875 | 651 / 1,088 | 65,742 | 1,087, 990, 601 | 29.0 | 70 | 11,845 | 169 |
| | Old, 3 | 419,580 | 528 / 742 | 0 | 742, 728, 355 | 29.4 | 70 | 11,402 | 165 |
| | New, 1 | 416,958 | 352 / **534** | 0 | 362, 479, 270 | 26.0 | 62 | 7,933 | 146 |
| | New, 2 | 420,142 | 294 / 415 | 0 | 282, 382, 212 | 25.3 | 60 | 7,831 | 141 |
| | New, 3 | 421,120 | 330 / 480 | 0 | 326, 432, 243 | 25.9 | 62 | 7,847 | 140 |
| 450,000/s | New, 2 | 450,023 | 355 / 574 | 0 | 401, 514, 296 | 26.8 | 60 | 7,878 | 148 |
| | New, 3 | 432,855 | 440 / 927 | 0 | 623, 855, 553 | 27.3 | 63 | 8,238 | 153 |
| 480,000/s | New, 1 | 481,519 | 494 / 1,182 | 0 | 898, 974, 665 | 28.4 | 59 | 8,481 | 144 |

Every miss was a refusal. The old version retained 85 B per transfer and replica, and the new one 68 or 69. A site had at most 12.8 GiB in both.
Two figures are worse at 60,000/s: the reads' p99, by about 35 ms, and the median of the cores, 12.1 against 11.1, although those ranges overlap.

| Phase, ms | 60,000/s, run 2: p50, p99 | Node's mean: median, 90%, worst | 450,000/s, run 2 | Node's mean | 480,000/s, run 1 | Node's mean |
|---|---|---|---|---|---|---|
| Gateway to worker | 1.3, 3.6 | 1.4, 1.4, 1.4 | 3.4, 54 | 6.2, 8.0, 9.1 | 8.8, 177 | 20, 32, 41 |
| Forwarding to the owner | 50, 98 | 46, 60, 60 | 56, 114 | 56, 71, 73 | 69, 191 | 72, 86, 89 |
| Waiting for the entry | 3.6, 7.6 | 3.5, 3.6, 3.6 | 12, 31 | 13, 13, 14 | 12, 33 | 14, 15, 15 |
| Commit, at the owner | 76, 123 | 69, 108, 108 | 90, 151 | 84, 121, 121 | 96, 157 | 91, 128, 129 |
| Commit, at a follower | 77, 100 | 77, 84, 85 | 87, 124 | 87, 94, 95 | 92, 125 | 92, 101, 101 |
| Commit to apply | 0.5, 1.9 | 0.6, 0.6, 0.6 | 3.5, 51 | 6.3, 8.0, 8.6 | 9.4, 181 | 21, 34, 40 |
| Apply of an entry | 0.05, 0.2 | 0.05, 0.05, 0.05 | 0.4, 4.6 | 0.6, 0.6, 0.6 | 0.5, 5.9 | 0.8, 0.8, 0.8 |
| Channel hop | 2.5, 4.7 | 2.2, 2.3, 2.3 | 8.3, 43 | 9.5, 11, 12 | 17, 155 | 25, 32, 41 |
| Response | 1.2, 3.1 | 1.2, 1.4, 1.5 | 3.9, 12 | 4.1, 4.2, 4.2 | 3.9, 12 | 4.2, 4.3, 4.4 |
| A node's cores | | 0.67, 0.68, 0.69 | | 1.60, 1.64, 1.67 | | 1.69, 1.77, 1.78 |
| Transfer, times the limit of 170 / 270 ms | 1.3, 1.2 | | 2.1, 2.1 | | 2.9, 4.4 | |

Each cell has the values of the same three intervals.

| Threads per node | Computing, % | Sending or syncing, % | Waiting for the disk, % | For a core, % | Idle, % | us | Allocated B |
|---|---|---|---|---|---|---|---|
| 3 for the cycle and the workers | 12; 39; 40 | 1.8; 2.0; 1.7 | | 0.8; 17; 23 | 85; 42; 35 | 104; 41; 39 | 12,677; 6,819; 7,078 |
| 2 API | 4.0; 7.8; 8.3 | 2.3; 1.3; 1.3 | | 3.4; 9.2; 12 | 90; 82; 79 | 31; 6.0; 6.0 | 889; 659; 670 |
| 1 WAL | 2.2; 1.4; 1.2 | 3.6; 3.0; 2.4 | 0; 2.0; 0 | 18; 15; 15 | 76; 78; 81 | 14; 1.5; 1.1 | 57; 4; 3 |
| 8 storage | 0.2; 0.6; 0.8 | 0.1; 0.2; 0.2 | | 0.1; 1.3; 2.0 | 100; 98; 97 | 5.3; 1.9; 2.5 | 1,424; 305; 646 |
| Collector, compiler and others | | | | | | 12; 3.0; 3.8 | 359; 91; 85 |
| The generator and the proxy | | | | | | 26; 5.7; 5.6 | |

**The last node** spent 9.3, 46 and 142 ms in the phases within a site, against the median's 8.9, 40 and 85. At 450,000/s more of its threads waited for a core. The table named no cause for the other two.

**What stands in the way.**

- **CPU, for the rate.** 420,000/s kept a p99 of 500 ms in two of three runs, and no higher rate did. A saga takes 59 to 63 us there and above, 13 times the limit, and 600,000/s needs at most 53 with every core busy.
  The cycle and the workers take two thirds of that. From 26 busy cores they also wait for a core, and the queues before the workers and before apply make the p99.
- **The disk, in one run.** In run 3 at 450,000/s the WAL thread waited for it 32% of the time, and a commit's p99 was 260 ms instead of 151.
- **The cost per cycle, for the cores at 60,000/s.** A saga costs over three times as much as in large batches. The latency is within 1.3 times the limit.

### Other workloads, on `e643b066`

One run each, on another host, with `--check-fraction 0.0002`. None had a violation. **The first three had steal, so they neither confirm nor refute a target.** `hot-payer` and `hot-payee` were not run.

| Workload, rate | Accounts; warm-up, duration | Steal, cores | p50 / p99 / slowest, ms | Misses | Cores; us | Other results |
|---|---|---|---|---|---|---|
| `storm`, 72,000/s | 40 M; 45, 12 s | **15.4** | 834 / 2,518 / 4,118 | 51,895 refusals | 18.0; 295 | 305,413 sagas: owned after 1,060 ms, finished after 4,570. The seconds' p99 rose from about 320 to 960 ms before the pause. The generator's `send_lag` had a p99 of 2.3 s. |
| `noisy-neighbor`, 60,000/s | 4 M; 10, 10 s | **10.8** | 331 / 528 / 760 | 0 | 15.5; 259 | 143,000/s of the flood's 300,000 writes/s were served. |
| `scheme`, 30,000/s | 2 M; 18, 12 s | **2.3** | 486 / 916 / 1,482 | 0 | 24.8; 819 | Events' p99 743 ms |
| The same with `--caps half-used --close-windows-s 10` | The same | 0 | 382 / 576 / 1,155 | 0 | 25.5; 846 | Events' p99 528 ms. Closing a window took about 1.0 s. The final checks ended, after 7.6 s, and covered one exported window. |
| `peak --protocol http2`, 250,000/s | 4 M; 12, 8 s | 0 | 276 / 394 / 659 | 0 | 25.5; 102 | The verdict was `PASS`. |

Caps and windows together cost 3% more CPU per payment in this one pair. Its latencies cannot be compared, because only one run had steal.

### Longer runs, on `7c4f6220`

One run each on a 32-core host of its own, with the ahead-of-time cache and no violation.

| Workload | Steal, cores | Result |
|---|---|---|
| `peak`, 400,000/s, 40 M accounts, **60 s** | 0.1 | No miss; 357 / 583 ms; reads' p99 300 ms; 65 us on 26.1 cores; 149 B written and 72 retained; I/O wait up to 2.5 cores |
| `storm`, with its defaults | 0.5 | No miss. 306,191 sagas were owned after 0.86 s and finished after 2.45 s, and the slowest transfer took 1.6 s. 0.4.0 had 0.98, 2.3 and 2.0 s with 8 M accounts. |
| `hot-payer`, 400,000/s offered, 4 M accounts, 10 s | 0 | 267,000/s finished, on 13.6 cores. 0.4.0 finished 196,000/s. |

So the runs of 12 s overstate the headline: over 60 s, it is below 400,000/s. Why the longer run is slower was not traced.

## `f9897413`: local backpressure

`6751f730`, which has the cluster-wide controller, and then `f9897413` ran once each on one 32-core host, with 40 M accounts and their ahead-of-time caches:

    bin/sagaledger bench --workload peak --rate 400000 --warmup-s 14 --duration-s 60 --check-fraction 0.0002

Neither had a miss, a violation or an owner change. **Both miss the p99 of 500 ms, and the newer build is slower and uses 4% more CPU time.** One pair with steal and I/O wait cannot tell whether that is a regression.
`7c4f6220` had a p99 of 583 ms on a host with less steal.

| | `6751f730` | `f9897413` |
|---|---|---|
| p50 / p99 / slowest, ms | 397 / 1,214 / 2,389 | 448 / 1,363 / 3,440 |
| The seconds' p99, ms | 458 to 1,870; above 1,000 in seconds 24 to 25 and 56 to 59 | 439 to 2,123; at least 982 from second 25 to 44 |
| Decisions'; reads' p99, ms | 1,098; 660 | 1,058; 725 |
| Cores; us, of which the nodes | 26.0; 65.8, 59.3 | 27.3; 68.4, 61.9 |
| Allocated; written; retained, B | 7,607; 147; 72 | 8,254; 148; 72 |
| Steal; highest I/O wait, cores | 0.5; 4.3 | 0.4; 2.6 |
| A node's cores: median, 90%, worst | 1.55, 1.57, 1.59 | 1.65, 1.67, 1.67 |

So the [limit on the log before a checkpoint](restart-time.md#what-the-bound-costs) hardly changed the bytes written at this size.

| Phase, ms | `6751f730`: p50, p99 | Node's mean: median, 90%, worst | `f9897413` | Node's mean |
|---|---|---|---|---|
| Gateway to worker | 4.6, 105 | 10, 12, 13 | 6.1, 165 | 19, 22, 22 |
| Forwarding to the owner | 59, 142 | 60, 75, 75 | 65, 183 | 68, 82, 82 |
| Waiting for the entry | 12, 32 | 14, 14, 14 | 12, 32 | 14, 14, 14 |
| Commit, at the owner | 94, 272 | 92, 130, 130 | 95, 187 | 92, 129, 130 |
| Commit, at a follower | 92, 372 | 102, 111, 112 | 92, 177 | 94, 102, 102 |
| Commit to apply | 5.1, 130 | 12, 14, 15 | 7.3, 172 | 20, 24, 24 |
| Apply of an entry | 0.4, 5.4 | 0.7, 0.7, 0.7 | 0.5, 5.7 | 0.7, 0.7, 0.7 |
| Channel hop | 10, 80 | 13, 14, 14 | 12, 139 | 21, 23, 23 |
| Response | 3.9, 12 | 4.1, 4.1, 4.1 | 3.9, 12 | 4.1, 4.2, 4.2 |

Each cell has the values of the same two runs.

| Threads per node | Computing, % | Sending or syncing, % | Waiting for the disk, % | For a core, % | Idle, % | us | Allocated B |
|---|---|---|---|---|---|---|---|
| 3 for the cycle and the workers | 38; 41 | 1.9; 1.7 | | 19; 20 | 41; 38 | 45; 48 | 6,518; 6,895 |
| 2 API | 7.9; 8.3 | 1.4; 1.4 | | 9.1; 11 | 82; 80 | 7.1; 7.3 | 672; 713 |
| 1 WAL | 1.3; 1.4 | 2.7; 2.5 | 16; 16 | 12; 14 | 68; 66 | 1.5; 1.5 | 4; 4 |
| 8 storage | 0.5; 0.6 | 0.2; 0.2 | 0.4; 0 | 1.0; 1.4 | 98; 98 | 2.0; 2.4 | 315; 613 |
| Collector, compiler and others | | | | | | 3.0; 2.8 | 98; 29 |
| The generator and the proxy | | | | | | 6.5; 6.6 | |

**The last node** spent 60 and 88 ms in the phases within a site, against the median's 53 and 80, so no single node is the cause.
The older run's p99 was longest in the commits, and the newer one's in the queues before the workers and before apply. Both slowed down at about the 22nd second; [later runs](#the-disk-stalls-about-every-34-s) point to the disk.

### Other workloads, on `f9897413`

One cluster per workload on another such host, with `--check-fraction 0.0002`, or 0.002 for `scheme`. Each rate ran for 10 s after a warm-up of 14 s, or 12 s for `scheme`. Those that wrote a report had no violation, and only the run that kills s1 had steal.

| Workload, accounts | Offered per s | p50 / p99 / slowest, ms | Cores; us | Written, B | Other results |
|---|---|---|---|---|---|
| `peak`, 4 M | 60,000 | 219 / 315 / 435 | 11.8; 197 | 236 | Decisions' p99 303 ms, reads' 184 |
| | 450,000 | 368 / 541 / 862 | 26.8; 59 | 125 | Decisions' p99 480 ms, reads' 289 |
| `hot-payer`, 4 M | 250,000 | 281 / 508 / 903 | 12.0; 48 | 130 | |
| | 350,000 | 484 / misses | 11.6; 47 | 132 | 250,000/s finished; **1,032,846 refusals** |
| `storm`, 8 M; 12 s after 45 s | 72,000 | 244 / 1,235 / 1,842 | 16.4; 233 | 351 | 307,529 sagas: owned after 927 ms, finished after 2,086 |
| `scheme`, 2 M | 30,000 | 383 / 530 / 660 | 26.1; 863 | 1,064 | Events' p99 395 ms |
| | 45,000 | 434 / 597 / 754 | 27.0; 599 | 728 | Events' p99 466 ms |
| | 60,000 | 624 / 1,008 / 1,450 | 29.0; 492 | 692 | Events' p99 1,634 ms; `send_lag` 75 ms at p99 |
| `scheme`, 2 M; 28 s with `--fault 3:kill:s1 --fault 11:restart:s1` | 30,000 | 585 / 2,587 / 4,182 | 27.1; 879 | 796 | 0.9 cores of steal. The other sites had 578 / 2,360 / 4,182 ms. 10,240 sagas: owned after 918 ms, finished after 5,201 |
| `scheme --protocol iso20022`, 2 M | 20,000 | Misses | | | **No report** |

Only the two marked rows had misses. The ISO 20022 run was overloaded early in its warm-up: 1,800/s of 13,000 finished, and later 4,700 to 6,600/s of 20,000, with the generator over 3 s behind.
A timeout of 170 s ended it before its checks. An earlier run at 30,000/s with 500,000 accounts also failed in its warm-up. The cause was not traced; [200 banks on five nodes](iso20022-routes.md#cost-against-json) had finished 15,000/s.

### Single runs of `6c79a70d`

These had 4 M accounts and the same durations, without steal or a violation.

| Workload | Result |
|---|---|
| `hot-payee`, 500,000/s | 245 / 316 ms, no miss; 39 us on 19.6 cores |
| `hot-payer`, 260,000/s | Sustained for 4 s, after which 187,000/s finished |
| `peak`, 60,000/s | 218 / 314 ms; reads' p99 187 ms; 11.2 cores |

Two runs of `peak` at 440,000/s for 60 s gave no result, because they reached a timeout of 170 s.

**One worker limits a hot payer.** In a profile at 140,000/s on a busy host, the owner's worker took 4.5 us per transfer: about 2.3 to apply it, 1.1 to admit it, of which 0.55 in the key index, and the rest for lookups and other shards. 500,000/s allows 2 us.

## `7db01542`: why a run of 60 s is slower

These runs had 40 M accounts and the ahead-of-time cache. A script sampled the threads' CPU time and the host's counters every 2 s, and the nodes logged their safepoints.

### The disk stalls about every 34 s

One cluster ran `--rate 360000,420000 --warmup-s 14 --duration-s 64`, on `be21e7fe` with the changes of `7db01542`, and with the [four interval policies](#a-steeper-growth-of-the-cycle) in turn. It had no miss, violation or owner change.

| Offered | p50 / p99 / slowest, ms | Decisions'; reads' p99 | Cores; us | Written, B | Steal; highest I/O wait, cores |
|---|---|---|---|---|---|
| 360,000/s | 338 / **556** / 1,017 | 494; 286 | 24.0; 66.6 | 150 | 0.2; 2.0 |
| 420,000/s | 384 / **898** / 1,590 | 798; 511 | 25.2; 60.3 | 147 | 0.0; 4.7 |

| Phase, ms | 360,000/s: p50, p99 | Node's mean: median, 90%, worst | 420,000/s | Node's mean |
|---|---|---|---|---|
| Gateway to worker | 2.9, 31 | 4.4, 4.5, 4.6 | 3.8, 90 | 7.8, 9.2, 9.6 |
| Forwarding to the owner | 54, 100 | 54, 68, 69 | 57, 125 | 58, 73, 75 |
| Waiting for the entry | 11, 29 | 12, 12, 12 | 12, 31 | 13, 13, 13 |
| Commit, at the owner | 91, 155 | 85, 122, 123 | 97, 240 | 95, 133, 134 |
| Commit, at a follower | 88, 125 | 89, 96, 97 | 95, 247 | 102, 109, 110 |
| Commit to apply | 2.9, 34 | 4.6, 4.8, 4.9 | 4.5, 110 | 10, 12, 13 |
| Apply of an entry | 0.4, 4.1 | 0.5, 0.5, 0.5 | 0.4, 4.2 | 0.6, 0.6, 0.6 |
| Channel hop | 7.7, 30 | 8.4, 8.6, 8.6 | 9.3, 69 | 12, 13, 13 |
| Response | 3.8, 10 | 3.9, 4.0, 4.0 | 3.8, 11 | 4.0, 4.0, 4.0 |
| Transfer, times the limit of 170 / 270 ms | 2.0, 2.1 | | 2.3, 3.3 | |

Each cell has the values of the same two intervals.

| Threads per node | Computing, % | Sending or syncing, % | Waiting for the disk, % | For a core, % | Idle, % | us | Allocated B |
|---|---|---|---|---|---|---|---|
| 3 for the cycle and the workers | 36; 38 | 1.7; 1.6 | | 12; 12 | 51; 48 | 46; 43 | 6,287; 6,397 |
| 2 API | 7.3; 7.9 | 1.4; 1.3 | | 5.8; 7.4 | 86; 83 | 7.2; 6.6 | 644; 648 |
| 1 WAL | 1.3; 1.0 | 2.7; 2.3 | 7.0; 22 | 9.9; 9.2 | 79; 66 | 1.7; 1.2 | 4; 3 |
| 8 storage | 0.4; 0.5 | 0.2; 0.2 | 0; 0.2 | 0.7; 1.0 | 99; 98 | 1.9; 2.0 | 327; 442 |
| Collector and compiler | | | | | | 1.4; 0.8 | |
| The generator and the proxy | | | | | | 6.9; 6.1 | |

| Seconds of that run | I/O wait over 4 s, cores | Written, MB/s | The seconds' highest p99, ms |
|---|---|---|---|
| -13 to -5, while the load rose | 2.0 to 2.1 | 150 to 214 | 721, just after it |
| 29 to 37 | 1.1 to 1.4 | 231 to 236 | 724 |
| 62 to 70 | 1.4 to 2.3 | 291 to 296 | 946 |
| 95 to 107 | 1.3 to 2.2 | 276 to 299 | 1,137 |
| 132 to 141 | 2.0 to 2.4 | 293 to 301 | 1,204 |
| All others | 0.2 to 0.9 | 233 to 348 | 404 to 528 at 360,000/s; 462 to 579 at 420,000/s |

**Every slow period began with I/O wait, in which the nodes wrote no more than otherwise.** Their storage threads, their collectors and the dirty pages, at 800 to 840 MB, did not change either, and the guest writes back only after 600 s.
The period matches Linux's default writeback after 30 to 35 s, so the likely cause is the page cache of the host behind the virtual disk, which cannot be seen from the guest. A run of the disk alone has not confirmed that.
The slow seconds 24 to 25 and 56 to 59 of `6751f730` have the same distance. The slow seconds 25 to 44 of `f9897413` were not reproduced without steal. A run of 10 s mostly falls between two stalls.

The policies repeated every 32 s, so the default one was in force during the later part of most stalls, and may have lengthened them. Three of the four stalls after the warm-up slowed the payments before that switch.

The wrong guesses were checkpoints, merges of the key index and growing filters: the storage threads took 0.3 to 1.2 cores throughout, and the workers' time did not grow in 140 s.
The nodes do start their concurrent marking at about the same time, but its remark pause of about 25 ms is no longer than the young collection that each node has every 4 s.

Two runs of `7c4bec05` on another host, at 400,000 and 340,000/s, had up to 14 and 17 cores of steal. Both were overloaded and reached a timeout of 230 s during their checks, so they have no result.
At 340,000/s, 1.3 to 2.5 cores of steal already gave seconds with a p99 of 500 to 700 ms.

Neither rate meets the headline's conditions; [320,000/s](#693c1e13-the-headline) does.

### A steeper growth of the cycle

The cycle grows from 3 ms at a wait for a core of 10% to 20 ms at 100%. [Fixed cycles](cycle-costs.md#each-change-by-itself) of 10 ms had saved 12% of the CPU time, so three other policies reached 12 ms much earlier. One cluster changed its policy every 8 s, or 7 s for `scheme`.
Each cell has the mean interval in ms, the nodes' cores without the compilers, and the range of the seconds' p99. Periods with a disk stall or in the overloaded start of `scheme`, which had 34,865 misses, are omitted.

| 12 ms at a wait of | `peak`, 360,000/s | `peak`, 420,000/s | `scheme`, 40,000/s, 2 M accounts |
|---|---|---|---|
| 58%, the default | 5.1; 21.0; 404 to 455 | Each period met a stall | 5.0; 20.5; 566 to 619 |
| 30% | 6.7; 20.6; 428 to 478, and 7.2; 21.6; 456 to 476 | 7.6; 22.3; 468 to 543, and 7.9; 22.8; 466 to 524 | 6.1; 19.9; 540 to 558 |
| 20% | 7.9; 20.7; 417 to 528, and 8.3; 21.3; 443 to 472 | 9.4; 22.4; 478 to 579, and 8.3; 21.9; 462 to 496 | 8.8; 19.3; 576 to 622, and 7.2; 19.5; 554 to 573 |
| 15%, from 5% | Each period met a stall | 9.2; 22.0; 470 to 507 | 10.2; 18.8; 572 to 604 |

With 40 M accounts, longer cycles save at most 2% of the CPU time of `peak`, and no latency. The policy is unchanged. The row of 30% may be worth a longer trial with `scheme`.

In the same cluster, two sites ran with `-XX:MaxTenuringThreshold=0`. Their young collections took 22 and 24 ms against 25 to 26, which does not justify promoting every request in flight.

### Fewer lookups in apply

The profile is still flat: apply has 40% of a node's samples, reads 9%, the API 15%, and no Java method more than 1.3%. On a busy host, three of five nodes ran these changes beside two without them, at 100,000/s with 13 M accounts in 20 shards, for 50 s.
Each figure is a share of a node's samples, in percent.

| Change | Before | After | Kept |
|---|---|---|---|
| A lookup of an account checks the row that its prefetch found, instead of probing again: lookups and prefetch | 6.1, 6.2 | 5.6 to 5.8 | Yes |
| A saga's working copy keeps its definition | 0.5, 0.6 | 0.1 to 0.2 | Yes |
| Checkpoint rows are encoded without a branch per column | 1.8, 2.1 | 1.6 to 1.8 | Yes |
| The capacity checks divide and look up less | 1.6, 1.9 | 1.5 to 1.7 | Yes |
| The deadline heap reads without notifying snapshots | 0.6, 0.8 | 0.6 to 0.7 | Yes, it is shorter |
| `RecordTable` remembers its last page | 1.7, 1.7 | 1.5 to 1.6 | No |
| A UUID's characters are stored as aligned words for its hash | 1.4, 1.4 | 1.2 to 1.3 | No |

**All seven together saved 2% of the workers' time:** 43.3 to 43.8 CPU seconds against 44.2 and 44.7.

### What stands in the way

- **The disk's stalls, for the p99.** Between them, 420,000/s stays at about 500 ms. A stall delays commits by over 100 ms, and the workers then need seconds for the backlog. All five sites share this disk.
  [Pacing the background writes](write-pacing.md) addressed that, and was removed for its memory.
- **CPU, for the rate.** 420,000/s takes 60 us, and 600,000/s allows 53 with every core busy. The workers and the cycle take 43 us and allocate 6,400 B. No single change that was found gains more than half a percent.

## `693c1e13`: the headline

Three consecutive runs with default settings and 40 M accounts had the verdict `PASS`, without a miss or a violation. No rate between this and 360,000/s was run. 0.4.0's headline was below 280,000/s, at 87 us.

    bin/sagaledger bench --workload peak --rate 320000 --warmup-s 14 --duration-s 60 --check-fraction 0.0002

| Run | 1 | 2 | 3 |
|---|---|---|---|
| p50 / p99 / slowest, ms; the limit is 170 / 270 | 287 / 428 / 692 | 269 / 384 / 616 | 247 / 348 / 564 |
| Decisions'; reads' p99, ms | 392; 217 | 356; 196 | 330; 181 |
| Cores; us per saga, of which the nodes | 24.7; 77.1, 69.3 | 24.7; 77.1, 69.4 | 24.3; 76.1, 68.4 |
| Allocated; written, B | 7,506; 153 | 7,640; 156 | 7,835; 160 |
| Cycle and workers: computing; sending; waiting for a core; idle, % | 36; 2; 11; 51 | 36; 2; 8; 53 | 35; 3; 5; 57 |
| Time within a site of the median node; of the last, ms | 22.7; 23.3 | 19.0; 19.4 | 14.5; 14.9 |
| Steal; highest I/O wait, cores | 0.1; 1.1 | 0.0; 0.7 | 0.0; 2.1 |

The latency is 1.3 to 1.7 times its limit, and the CPU time 17 times its limit of 4.6 us. The third run had room for a higher rate, and the first hardly any.

## Earlier measurements, on `22602e56`

These predate the nodes' timing. The separate machines were shared virtual ones with 4 cores, TLS and no ahead-of-time cache, and their network took about one core each. Each
of their figures is a single run of about 15 s. Three values are the median machine, the 90th percentile and the worst.

| Cluster, offered rate | Finished per s | p50 / p99, ms | CPU | A node's cores | Its busiest thread | Steal, cores | In a WAL sync | Limited by |
|---|---|---|---|---|---|---|---|---|
| One host, 60,000/s | All | 285 / 395 | 21 cores | | | | | Three commits |
| One host, 280,000/s | All | p99 510, 520, 780 in three runs | 87 us | | | | | CPU |
| 5 x 3, 60,000/s | All | 274 / 390 | 248 us | 1.0, 1.1, 1.1 | 0.31, 0.34, 0.35 | 0.1, 0.3, 0.4 | 85% | Three commits |
| 5 x 3, 660,000/s | 606,000 | Refusals | 52 us | 2.1, 2.3, 2.3 | 0.77, 0.81, 0.84 | 0.1, 0.7, 1.2 | 20% | The two workers |
| 5 x 20, 400,000/s | 398,000 | 436 / 1,097, with refusals | 288 us | 1.2, 1.3, 1.3 | 0.44, 0.48, 0.56 | 0.3, 1.5, 2.6 | 60% | The slowest machines |
| 5 x 20, 1,600,000/s | 405,000 | Refusals | 257 us | 1.0, 1.2, 1.3 | 0.47, 0.65, 0.70 | 0.3, 1.5, 2.0 | 46% | Admission, which follows them |

Another run of 5 x 20, with less steal and with generators that started up to 68 s apart, finished about 1,100,000/s.

### Why the profile is flat

On a third of the cluster, a saga took 25.6 us to apply, 9.9 in consensus, the transport and the WAL, 9.5 in the API, 5.9 in routing and the owner, 4.7 for its read, 1.5 for files in the background, 6.0 for wakeups,
timers and the JVM, and 10.6 in the generator and the proxy. Each layer made objects for every command. About half of the time did not depend on the commands at all: 850 us per cycle of a worker, 135 per sync, 37 per frame
and 18 per entry and replica.

| Experiment at full size | Its own gain |
|---|---|
| Cycles fixed at 12 ms, at 280,000/s | 12% |
| Cycles fixed at 5 or 10 ms on one thread, with slower polling, at 60,000/s | From 21 cores to 11 or 8, but a p99 of 430 or 476 ms |
| An unsafe prototype without the saga's row, timer and reply | 15%, or 42% at the same p99, because it leaves time for longer cycles |
| Applying rows without command objects | 8 to 14%; holds and declines were then 40% of apply |
| All of these together | 39 us. One run held 500,000/s, and 560,000/s failed with 7 cores of I/O wait. |
| Half of the shards | Nothing |
| A standalone program with flat batches from socket to socket, and three commits | 6 to 9 us at 600,000/s; 4.6 to 5.6 with one commit |

That program had no elections, checkpoints, timers, admission, HTTP framing or authentication. It kept a p99 of 500 ms for 10 s at most, and had 879 ms over 30 s, in which it wrote 680 MB/s to the slower disk.
Removing the objects of one layer thus gains little, and removing those of all layers gains a factor of ten.

### Why 100 machines finished less than 15

| Finding | Evidence |
|---|---|
| Admission follows the slowest machine of a site, and among 20 there always is a slow one | Inferred from `ClusterLoad`. All sites refused 60% of the reads and the writes. |
| Refusing saved almost no CPU time | Nodes used 1.0 to 1.2 cores at every rate, and the limit still refused 4% after the rate had returned to 400,000/s |
| Slow nodes kept their shards | In 97% of the samples with over one core of steal. Degradation needs a lag of 200 ms, admission holds the delay at 100 ms, and a saturated cluster disables the detector. |
| A transfer depends on five or six machines | In a simulation, 67% of the transfers met a slow one |
| Slowness lasts | Its autocorrelation was 0.77 after 10 s |
| A node sent 18,000 frames/s instead of 10,000 | Measured. About half of the rise of the p50 remains unexplained. |

19% of the large pool's samples had over one core of steal, against 2% in the small one. Simulated with equal steal, the p99 is about 1 s at either size. It would fall to 890 ms if slow owners handed over, to 780 if slow
followers were bypassed too, and to 690 if clients also avoided slow gateways. So the design lost the goodput, and the machines caused most of the p99.
