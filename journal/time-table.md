# Where the time goes

The main job is `peak`: a participant submits a transfer at any site and gets its terminal outcome. "us" is CPU time per saga, summed over all five replicas.

## How it is measured

The nodes [time their phases and threads](../docs/monitoring.md#time) all the time, and `bench` [prints the table](../docs/benchmarking.md#time-table).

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
