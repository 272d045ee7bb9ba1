# 300,000 transfers/s with 40 M accounts

This continues [throughput.md](throughput.md). At `09e09ab`, `peak` at 300,000/s used all 32 cores: 103 µs of CPU per transfer, p50
1,040 ms and 977,474 refusals in 60 s. Shard workers took 47 µs of that.

## Methods

The host's speed changes from minute to minute by more than most changes gain, so consecutive runs cannot rank them. Two methods
compare within one run instead.

- **Site against site.** Each site runs another build or other JVM options, and the threads' CPU time is compared over 8 s. Sites with
  the same build differ by 1 to 3%, and by up to 7% while profilers are attached. A result below 3% is therefore only a hint.
- **Random settings.** A temporary build changes its settings at random every 4 s. A linear regression, with time and CPU steal as
  covariates, gives each setting's effect and its standard error.

Runs have 4 M accounts and 270,000 to 335,000 transfers/s unless stated. Most had a raised scheduler priority against other work on
the host, which hid the starvation described below.

## The hardware

| Working set | Dependent read, ns | Independent read, ns | Four adjacent lines, independent, ns |
|---|---|---|---|
| 1 MiB | 13 | 2 | 5 |
| 16 MiB | 188 | 11 | 33 |
| 256 MiB | 272 | 23 | 49 |
| 4 GiB | 397 | 35 | 95 |

The L3 cache does almost nothing for this virtual machine. Whatever has left a core's 1 MiB L2 costs 200 to 400 ns, including code: one
wakeup of a socket thread costs about 130 µs of CPU. The nodes allocate 22 kB per transfer, so a worker replaces its L2 in about one cycle.
Microbenchmarks ruled out shared physical cores and disabled store speculation.

## CPU

| Change | Commit | Effect by itself |
|---|---|---|
| Prefetch per level of indirection, sequential channel buffers, an id bit set, history prefetch | `c4aeabd` to `bdb9f8d` | Workers -5%, measured together. The profile had promised 25%. |
| Varints a word at a time | `fdab243` | Workers -4% |
| Page cache eviction, 40 M accounts | `66ba411` | Kernel time of the storage writers from 1.6 to 0.4 cores, in separate runs |
| Recent lookups on the worker | `2509dd6` | Read threads from 0.87 to 0.24 cores, in separate runs. Lookups by key are now 3.5% of a worker. |
| Eight pages in the in-flight key index | `cb762fd` | Its prefetch from 4.7 to 4.0% of worker samples |
| Direct links inside a site | `afe86ce` | The proxy from 4.7 to 4.2 µs per transfer, in separate runs |
| UUIDs eight digits at a time | `6775db9` | Workers -1% |
| Followers defer messages undecoded | `ff2d099` | Workers -1 to -3% |

`Long.expand` and `Long.compress`, which the varints use, are single instructions only with BMI2 or SVE2. They are slow on Zen 2 and on
older Arm processors, where this is unmeasured. The UUID change had a bug that the review found: a key with a surrogate pair has fewer
Latin-1 bytes than characters, and stopped the worker.

Rejected:

| Attempt | Effect on workers |
|---|---|
| One worker per node (`ac690f0`) | About -7%, but the worker with the merchant's shard saturates at 300,000/s: 790,096 refusals in 96 s |
| Parallel collector | 0%; its collector threads take 40% more |
| Longer allocation prefetch; no compact object headers; AVX2 instead of AVX-512 | 0% each |
| More inlining | +2% |
| Hashing a bulk copy of the key (`a0cf522`); fetching tasks in groups (`166569f`) | -0.4% and -0.3% |
| 16 account pages instead of 2,048 | -2%, but a checkpoint would copy a shard's whole table in one cycle |
| No speculative compilation, for the takeover | +11%, and API threads +12% |
| `FreqInlineSize=70` and `InlineSmallCode=700`, for the takeover | +8%, and API threads +12%. The chosen 120 and 700 cost 2.5% and 6%. |

Not built: sending channel messages only to owners. The profile suggests 7% of a worker, but followers could then no longer relay
within 330 ms when one node fails.

A worker's profile is now flat. Its 100 hottest instructions have 38% of the samples, and of the first 32 nearly all follow a load. The largest
method, the row prefetch, has 12%, and costs about 150 ns per account against the 95 + 35 ns of its lines in the table above.

## Latency

Polling the sockets at intervals (`5e0f581`, with the proxy paced too) took p99 from about 490 to 469 ms in adjacent intervals of one run. After it,
the batch settings are on a plateau. At 300,000/s, from 456 ms:

| Setting | Effect on p99, ms |
|---|---|
| One core of CPU steal | +25 ± 3 |
| API polls every 4 ms instead of 2 (3 was chosen) | -3 ± 3 |
| Peer polls every 1.6 ms instead of 1 | +4 ± 3 |
| Proxy polls every 0.7 ms | +5 ± 3 |
| Worker interval of 8 ms instead of 6 | +2 ± 4 |
| Workers start just after the consensus thread, every 6 or 8 ms | -4 ± 5, +10 ± 4 |
| Lower priority for storage and compiler threads | +1 ± 3 |

At 60,000/s, three settings each lowered p50 and were adopted in `30a7b51` and `6ed0497`: no write pacer (-2.9 ± 1.0 ms), a batch interval that
stays at its minimum (-2.9 ± 1.0) and a 1 ms generator tick (-1.6 ± 1.0).

## The slow episodes

Latency used to rise for seconds at a time. Four causes were measured.

1. **New pages.** The hypervisor takes free memory back, so each new page of the page cache faults. That was 51% of the storage writers'
   samples. They now evict what they have written, and reuse the pages.
2. **One scheduler group.** Linux schedules a session as a group. With all processes in one session at normal priority, a generator thread
   was up to 1.4 and 0.6 s late in two runs, while seven cores were idle, and p99 was 812 and 892 ms. With a session per process (`23ee575`), the next run had 35 and 477 ms.
   The first guess was thread priority (`f2b5b41`). It gained 16 ± 4 ms in one group, but only 4 ± 7 ms in separate ones, and needs a privilege.
   Short time slices for the socket threads gained 9 ± 4 ms in one group and were not adopted.
3. **The disk.** Under `transfers` at 450,000/s, which writes 740 MB/s, the mean write latency once rose from 0.5 to 53 ms for three seconds, and p99
   to 2 s. All five sites share that disk.
4. **Other tenants.** A run with 3.4 cores of steal needed 108 µs per transfer instead of 80, and carried only 250,000/s.

`bench` now reports steal and I/O wait, so that a run shows the last two.

## Final runs

On the machine of all runs above, the runs of `peak` at 300,000/s with 40 M accounts after the page cache eviction were, in order:

| Build or condition | p99, ms |
|---|---|
| Just before `afe86ce`, with a profiler and other work | 580 |
| `9f8aa3d` | 501 |
| Three sites with lower inlining limits | 583 |
| `f2b5b41`, one scheduler group at normal priority | 812 |
| A group per process, just before `23ee575` | 526 |
| 3.4 cores of steal, with changing thread priorities | 11.8 M refusals |
| `5bb1d49` | 500.3 |

Fresh machines without steal gave 1.6 to 2.4 s, with six cores in I/O wait. A plain write test on another such
machine found the disk falling from 1,900 to about 490 MB/s for 20 s at a time, below the 550 MB/s that the load writes. All tuning had been
for CPU, because the first machine's disk seldom did that. [write-pacing.md](write-pacing.md) continues from here.

Six runs from `8ab82c8` to `3a66901` had a p99 of 462, 473, 625, 1,209, 1,574 and 4,982 ms; in the last three, 6 to 9 cores waited for the disk at times.
With serial checkpoint snapshots, no steal, a disk that kept up and a profiler on one node, it was 509 ms. The WAL then wrote 181 MB/s and the background
writers 336 MB/s, and the workers' profile was as flat as before.
