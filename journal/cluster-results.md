# Results of 0.3.0 on separate machines

"5 x 3" means five sites of three machines. [Scaling](../docs/scaling.md) has the summary.

## Sizing

| Cores for the node | Misses with a site down | p50 / p99 in the median second, ms | Busiest machine, cores |
|---|---|---|---|
| 4 | 0 | 465 / 950 | 2.2 |
| 3 | 0 | 486 / 970 | 2.1 |
| 2 | 0 | 476 / 1,250 | 1.9 |

Site s2 got SIGSTOP for 30 s, with the method of [Faults and overload](#faults-and-overload). `taskset` confined the running nodes, but not the network tunnel, which takes about one more core.
Other machine sizes were measured only with [0.2.0](separate-machines.md#sizing-of-020).

## Hardware and method

- The machines are AMD EPYC virtual machines with 8 cores and 32 GiB unless stated. Their hosts are shared: CPU steal averaged
  up to 1.4 cores per machine and reached 4 on single machines, and processor speed can differ by a factor of 2.
- The network is a user-space tunnel with the `wan` delays and an MTU of 60,000 unless stated. It takes 1 to 1.5 cores of each busy
  machine, and its round trip inside a site grows from under 3 ms to about 10 ms under load.
- An fsync takes under 1 ms. Each data disk has 8 to 24 GiB, which limits the length of the runs. TLS is off unless stated.
- Generators have their own machines, without a delay to any site. Where there are several, each sends to one site, and
  the percentiles are those of all requests together, as `bench --merge` computes them.
- The figures under "A day's keys" are from 0.2.0, and the others from builds of 0.3.0.
- All latencies use the [machine settings](../docs/scaling.md#machine-settings), with an initial heap of 4 to 15 GiB.
- Each figure is one run unless stated. None of these runs had a violation. One run of an earlier build [reported violations](busy-hosts.md), probably because its disks were wiped during the checks; that is unconfirmed.

## Faults and overload

These runs have 5 x 3 machines of 4 cores, **MTU 1500, TLS** and 0.1% loss between all sites, and `peak` at 60,000/s with 40 M accounts. Each site has one generator, and 1% of
the keys and balances are read back. [Network](../docs/internals/network.md) and [Admission](../docs/internals/admission.md) explain the mechanisms.

### One site's faults

The target is no miss at the other sites, and a p99 of 550 or 700 ms there. **The latency targets were missed, also without a fault.** The machines averaged 0.7 to 1.1 cores of CPU steal, and the worst
had 2.2 to 2.7 in every row. An earlier build [met nearly all of them on quiet machines](site-faults.md#results-on-quiet-machines).

Each fault lasts 15 to 35 s, and the table has its last run. The latency is the p99 per second at the worst of the other sites, from the fault's sixth second. The rows marked † predate the last
corrections of admission.

| Fault | Misses at any site | Target, ms | Median second; worst second, ms |
|---|---|---|---|
| None † | 0 | 450 | 920; 1,590 |
| A site is killed, loses its witnesses and page cache, and returns after 30 s | 0 | 550 | 600; 910, including the return |
| One site cut off † | 0 | 550 | 1,000; 1,730 |
| One node with 200 ms more delay | 0 | 550 | 1,050; 1,430 |
| One node with 20% loss, beside that slow node | 0 | 550 | 810; 1,040 |
| One node stalls for 2 s in every 8 † | 0 | 550 | 1,040; 1,630 |
| One node shares its machine with 32 busy loops, and keeps its shards † | 0 | 700 | 910; 1,250 |
| 20% loss between s1 and s5, beside the slow node | 0 | 700 | 590; 770 |
| One node's disk has 400 MB left † | 0 | 700 | 930; 1,650 |
| UDP into one site is blocked † | 0 | 700 | 790; 1,080 |
| One node's worker thread hangs | 0 | 700 | 640; 690: met |
| One node's disk hangs † | 0 | 700 | 940; 1,390 |
| One node's log output blocks, and the node pauses for 0.7 s † | 0 | 700 | 1,070; 1,430 |

The returning site's previous run † **had 9,839 misses**, while nodes in three other sites were degraded by their steal. [The journal](busy-hosts.md) has the causes of earlier misses.
Dropping packets above 1,400 B was not repeated.

### Client failover

These are the slowest outcomes, in seconds, when the first site in a client's list of 15 nodes fails. The target is 2 s. The commands include the start of their JVM.
The first figure is from an otherwise idle cluster, and the second from the run † above, with its load and steal. An event reader last took [up to 2.4 s](site-faults.md#results-on-quiet-machines).

| Fault of the first site | Java client, 250 transfers/s | Idle client | `transfer create` | `cluster status` | HAProxy |
|---|---|---|---|---|---|
| None | 0.4; 1.5 | 0.2; 0.2 | 1.2; 1.6 | 1.1; 2.1 | 0.4; 0.9 |
| Killed | 1.2; **3.0** | 0.4; 0.4 | 1.4; **2.9** | 1.0; 1.5 | 1.2; **3.0** |
| Paused | 1.4; 1.99 | 1.1; 1.1 | 1.4; **2.1** | 1.6; **2.8** | 1.5; 1.9 |
| Cut off from the other sites | 1.4; **2.2** | 1.4; 1.5 | 1.2; 1.6 | 0.9; 1.8 | 1.7; **2.3** |
| Its open connections drop all packets, the worse of two | 1.3; **2.9** | 0.9; 1.0 | | | 1.3; **2.02** |

### Faults of all sites

| Fault | Target | Result |
|---|---|---|
| All nodes lose power, and s2 stays down | The last saga ends 20 s after the restart | 28 (at 48,000/s, beside a creation of accounts), 22 and 26 s: **missed**. The [slowest machine](long-cycles.md#runs) needs up to 15 s to open its data, and replaying the log takes up to 15 s. |
| 300,000/s offered for 15 s, three times | No change of owner | None, at a goodput of 269,000, 190,000 and 288,000/s. In a series near 250,000/s, a machine with 2 cores of steal handed over its four shards once. |
| 700,000/s offered for 28 s, with 2 M accounts, on machines that finished 333,000 of 350,000/s just before | Goodput 90% of the capacity; recovers unaided | 325,000/s on average, and 250,000/s in the worst 2 s. Refusals ended with the overload. The limit was already active, so the first 429 was not timed. |

### Bad networks

These are consecutive intervals of 16 s of an earlier build of 0.3.0, on mostly quiet machines. None had a change of owner or, except in the last row, a miss.

| Between all sites | Target | p99, ms |
|---|---|---|
| No loss | 400 ms | 411: **missed**. Seven more intervals, in which one machine had 1.1 to 2.3 cores of CPU steal, had 434 to 606. |
| 0.1% loss | 450 ms | 451 (it began with that steal), 424, 419 |
| 1% loss | 550 ms | 420, 432, 436 |
| 5% loss | No miss | 446, 430, 467 |
| 6.8 Mbit/s from each node to each site, 10% below the average need | Goodput 90% | Goodput 96% in the interval in which the limit began, then 100% with 725 and 756 |

## A long run with an archive

5 x 3 machines of 4 cores ran `peak` at 60,000/s for two hours, with TLS, MTU 1500, 0.1% loss and 40 M accounts. The cluster had an encrypted S3 archive, 120 s of local
history and `key_hours` 1. Every ten minutes a node or a site was killed, lost power, was paused or cut off, or had a bad network, and once the archive stopped for 180 s.

**The hosts were oversubscribed:** the machines averaged 0.2 to 1.3 cores of CPU steal, and for over half of the time one of them had more than 2. The run predates the fixes for the causes
of its refusals, and has not been repeated with them. [The journal](soak.md#two-hours) has each fault and cause.

| Measure | Target | Result |
|---|---|---|
| Violations | 0 | None during the load, and the deep audits balanced. **The final check failed** with 38,799 in 2.3 M keys and 20,000 accounts. All 250 retained messages are lookups that got 424 after waiting 10 s for the archive; the others were not recorded. |
| Misses | 0 | **Missed**: 1,351,258 refusals in 432 M sagas. 525,000 came within 15 s in which one node was down and three lacked CPU time; about 219,000 came outside the faults. |
| p99 outside the faults | 450 ms | **Missed**: 775 ms in the median second at the worst site, and 506 ms while no machine had a core of steal |
| Memory per node | Flat | 2,014 to 2,092 MiB of heap after mixed collections and 5.5 GiB resident, from minute 15 on |
| Disk of the fullest node | Flat | It grows until the first index files expire, at about minute 85, and then varies between 2.7 and 3.0 GB. |
| Age of the backup | 60 s | At most 33 s, except for the outage, which it outlasted by a minute |
| Restore from the archive alone | | `restore` took 315 s on 8 cores, copying the directories 52 s, and the nodes' start 152 s. |
| The restored cluster | The same results | The deep audit balanced, with the source's totals and 1.5 M open holds. All 34,158 sampled keys of the last hour returned their original results, and all 36,081 sampled older transfers were unchanged when read by id. |
| Read of an older transfer by id | 1 s | p50 223 to 337 ms by site, just after the start. The slowest of 724 took 1.5 s: **missed**. |

## A day's keys

One shard on 5 x 1 gets 86 M keys from [`bench --preload-keys`](../docs/internals/bench.md#preloading-keys). The target is 80% of its maximum rate
at the start. In every run, the earliest 100,000 keys still returned their original results.

| Cores per machine | Transfers/s at the start | After 86 M keys | Share | p99 at 50,000/s before and after, ms |
|---|---|---|---|---|
| 8 | 337,000 | 327,000 | 97% | 182, 210 |
| 8 | 275,000 | 204,000 | 74%, **missed** | 190, 203 |
| 4 | 239,000 | 208,000 | 86% | 186, 187 |
| 4, with a 14 GiB heap that leaves little page cache | 248,000 | 318,000 | 128% | 181, 183 |

The machines vary more than the keys cost. In the second run, the owner's CPU steal rose from 0.05 cores to between 1.4 and 2.3.

In both 8-core runs, one follower fell behind and did not catch up during the preload: at these rates the shard's history grows faster
than a follower downloads it.

## Scale-out

Each node has 20 shards, 4 M accounts, `-Xmn2g` and the ahead-of-time cache. `transfers` runs for 12 s at each rate after a 7 s warm-up, with
`--participants 4 --check-fraction 0.001`, from 1, 3 or 10 generators. The rates are 60,000/s apart on 5 x 1, 180,000 on 5 x 3 and 400,000 on 5 x 10.
Thirteen slow machines were replaced during the series, but single machines had 1 to 2.5 cores of CPU steal in every 5 x 10 run. In the routed runs
with four workers on 5 x 10, the generators started 4 to 8 s apart, so each interval overlaps the adjacent rates.

| Machines | Load | Workers | Runs | Highest rate with p99 <= 500 ms | p50 / p99 at that rate, ms | Target |
|---|---|---|---|---|---|---|
| 5 x 1 | `transfers`, `--route-by-shard` | 4 | 4 | Below 340,000; 400,000; 400,000; 520,000 | 338 to 362 / 464 to 490 | |
| 5 x 3 | The same | 4 | 2 | 840,000; 1,200,000 | 341 / 456; 352 / 480 | 85% of linear from 400,000: 70% (**missed**); 100% |
| 5 x 10 | The same | 4 | 3 | 2,800,000; twice below 2,400,000, where one run had 502 ms and the other refused 4% | 352 / 476 | 4,000,000 and 85% of linear: **missed**, 70% at best |
| 5 x 10 | `transfers`, not routed | 4 | 1 | 1,600,000; 2,000,000 has a p99 of 504 ms | 331 / 462 | 4,000,000: **missed** |
| 5 x 10 | `transfers`, `--route-by-shard` | 2, the default | 2 | Not determined, because the generators started too far apart. The workers saturate at 2,100,000 to 2,400,000. | | 4,000,000: **missed** |
| 5 x 10 | `peak` with TLS, while a site is killed and returns | 2, the default | 1 | Fixed at 1,000,000 for 75 s: **no miss** | 411 / 616; the maximum is 1,650 | No miss: met |

**The workers of the slowest machines end the scaling.** In its best run, 5 x 10 finished 99.4% of 4,000,000/s with a p99 near 1 s. At about 3,750,000/s:

- A node uses 3.2 cores: 2.6 for workers and consensus, 0.3 for the API and 0.1 for the WAL. That is 43 us per transfer over all sites, against 37 to 43 on 5 x 1.
  A machine has 4.4 of its 8 cores busy, and a generator uses one.
- The busiest thread that runs a worker uses 0.76 of a core, which excludes its waits for a core. The smaller clusters also miss 500 ms at about 0.7 to 0.9.
- The result follows the CPU steal, which averaged 0.2 cores per machine in the best run, 0.3 in the next and 0.6 in the worst.
- Five workers do not help: 2,800,000/s had a p99 of 517 ms.

A node that falls behind its peers [hands over its shards](../docs/internals/network.md#degraded-nodes). These runs predate that, and in one of them a machine with 4 to 5 cores of steal made
all sites refuse 61 to 67%. The [correction](starved-node.md) worked on one host, but on separate machines a node can [slow its shards and keep them](busy-hosts.md#wrong-guesses).

An earlier build held [400 M accounts](separate-machines.md#400-m-accounts) on 5 x 10 at 1,000,000/s, with a p99 of 465 ms. A physical network has not been measured.
