# Key index

## Problem

A day at peak is 86 M idempotency keys per shard. Five replicas insert every key, and the leader must learn that a new key is
absent without a disk read. The budget is 1.25 B of memory per key and about 1 µs each for the insert and the probe.

## Sorted runs against RocksDB

The starting design ingested sorted SST files into RocksDB. The alternative is a minimal LSM tree: immutable runs of fixed-size
entries with blocked Bloom filters. Commit `d50032b` has both, the former as `RocksDbKeyIndexBenchmark`. That one is the disk tier
only and was never wired into the store: RocksDB 11.8.1, the same 12 B per entry, 65,536 keys per file, a 10-bit filter, no
compression, otherwise untuned. Both wait for merges after each file. The figures for sorted runs also include appending an empty
history record. Insert cost is the CPU time of the whole process. The 10 M runs alternated, on a host with other work.

| Index | Keys | Insert, µs | Absent key, µs | Present key, µs | Memory, B per key |
|---|---|---|---|---|---|
| Sorted runs | 10 M | 0.47, 0.46, 0.42 | 0.32, 0.28, 0.23 | 5.6, 7.1, 9.1 | 1.33 |
| RocksDB, universal compaction | 10 M | 3.4, 3.6, 3.9 | 2.2, 2.2, 2.1 | 8.9, 9.4, 7.4 | 1.33 |
| RocksDB, level compaction | 10 M | 5.9 | 2.0 | 6.1 | 1.33 |
| Sorted runs | 86 M | 0.58 | 0.62 | 10.6 | 1.22 |
| RocksDB, universal compaction | 86 M | 10.6 | 2.2 | 11.0 | 1.33 |

For sorted runs, "absent" is the filter probe, after which 1.6% (10 M) or 4.4% (86 M) of the keys need a block read, and
"present" includes reading the record. For RocksDB both are a `get`. Sorted runs won. They also run on the simulator's file
system and need no native library.

## Decisions

- **False positives add up over runs**, at about 1.3% for each run with 9.5 bits per key. So small runs get 16 bits, and the oldest
  run absorbs the rest at an eighth of its size. The estimate for a day's keys was 3% on average; the one measured point is 4.4%.
  The extra bits put a 10 M-key shard at 1.33 B per key, over the budget by 0.8 MB.
- **The index is derived from history.** A run's file name gives its range, and an uncovered range is indexed again. So there is
  no manifest, a checkpoint does not wait for the index, snapshots do not carry it, and damage is repaired locally.
- **Hash slots of the recent-key table are filled at the first lookup**, so a follower's insert is a sequential write. This was not
  measured separately.
- **Merges first read one 4 KiB block per system call.** At 86 M keys that gave 0.81 µs per key, and 40 s of system time for the
  benchmark. Reading up to 32 blocks gave 0.58 µs and 18 s (one run each).

## A full shard against an empty one

Each round is 1 M transfers on a leader: a probe, the lookups after false positives, four appends and all background work. The
rounds alternated in one process, with the files in the page cache.

| Shard | Worker thread, µs per transfer | Process, µs per transfer |
|---|---|---|
| Empty | 0.47, 0.37, 0.40, 0.28 | 1.65, 0.76, 1.01, 0.66 |
| 86 M keys | 1.26, 0.90, 0.91, 0.67 | 7.44, 1.59, 1.90, 1.57 |

The 7.44 is consistent with a merge into the oldest run, which the policy starts about once per 10 M keys; it was not profiled.
Storage alone costs about twice as much when full, which adds 1 to 1.5 µs to a budget of 64 to 100 µs per transfer.

## A full shard in a cluster

`bench --preload-keys` fills one shard through the API; [cluster-results.md](cluster-results.md#a-days-keys) has the four runs, at 74 to 128%
of the initial rate. They needed no change to the index. The preload takes 5 to 8 minutes and leaves 17 GB on each replica.

- **Speed means the maximum rate.** Latency at a fixed rate is mostly round trips, and would hide a slower index.
- **"Empty" is the first 4.3 M keys after a warm-up load** of 2 to 4 M, so that the comparison is not with a cold JVM.
- **The owner's worker is the limit,** at 0.85 to 1.0 cores. Its reads after false positives take up to 0.15 cores on other threads.
- **Noise exceeds the effect.** Within the four runs, the segments ranged over 204 to 252, 231 to 357, 260 to 362 and 156 to 305 thousand
  transfers/s. The last run's slowest segments coincide with 3.6 cores of CPU steal on the owner.
- **A page cache of about 1 GB** for a 1 GB index showed no loss. The host may cache the virtual disk, so this says little about physical disks.
- **A follower that falls behind stays behind at these rates.** In both runs on `23ee575`, one replica installed snapshot after snapshot, each
  slower than the last: 15, 34, 53 and 136 s. That suggests a download at about half of the 40 MB/s at which the history grew. The cause of
  that download rate was not found. A shard's share of the peak is 1/250 of this load.
- **After the preload's overload,** one run refused 4,139 requests in the first 5 s of the next warm-up.

## Keys that expire while history stays

With history kept for ever, the first design failed twice: filters took 1.22 B of heap per transfer (6.5 GB per site and day at peak),
and the oldest run was rewritten whenever the others reached an eighth of it, in merges of unbounded length. Lookups by transfer id
use the same index, so expired keys cannot simply be left out.

| Place for the filters | For | Against |
|---|---|---|
| Mapped files (not built) | The kernel does the eviction | A cold page stalls the worker and its safepoints. A page that is read again is not verified, and a damaged filter pays twice. A read error is a SIGBUS. |
| Page-sized cache entries (not built) | Exact bound | A table lookup per filter and probe. Probes are uniform, so a partly cached filter misses all the time anyway. |
| Whole filters in a bounded heap cache, files otherwise (chosen) | The probe is unchanged and never waits. Every byte is verified. Released runs need no conversion. | Above the budget, every new key costs a background lookup. |

Only a probed shard fills the cache, so followers hold nothing. Stored filters went from chunks of 256 KiB to 1 KiB, because a
lookup by id reads one chunk per run. Large filters went from 9.5 to 12 bits per key, since a day is now three or four runs.

A model of the merge policies, at a window of 86 M keys, averaged over 314 M keys and five table sizes:

| Policy | Filters per probe | False positives | Writes per key |
|---|---|---|---|
| First design | 6.6 | 1.9% | 11.1 |
| Tiers, sealed at 33.5 M keys (chosen) | 9.3 | 2.2% | 5.0 |
| The same; the oldest unsealed run absorbs every 4.2 M keys | 7.9 | 2.0% | 8.1 |
| The same, every 2.1 M keys | 7.3 | 1.9% | 11.3 |

The disk limits the peak rate, so the fewest writes won. The wrong guess was that the branch-free probe already overlapped its
cache misses: the worker's time per transfer rose from 0.60 to 0.98 µs to 0.93 to 1.69 µs. Each filter takes about 40 instructions,
which probably fill the reorder buffer after a few filters. In a microbenchmark (five rounds, ns per probe):

| Probe | ns |
|---|---|
| 7 filters, as before | 367 to 479 |
| 10 filters | 619 to 889 |
| 10 filters, unrolled with one hash | 534 to 871 |
| 10 filters, four words of each first | 435 to 674 |
| 10 filters, after a loop that only touches their blocks (chosen) | 400 to 529 |

`KeyIndexBenchmark` at 86 M keys, three alternating runs on a host with a load average of 30:

| | Before | After |
|---|---|---|
| Insert with all merges, µs | 1.12, 0.75, 0.81 | 0.49, 0.55, 0.52 |
| Probe alone, µs | 0.50, 0.41, 0.46 | 0.69, 0.58, 0.51 |
| Worker per transfer, mean of four rounds, µs | 0.82, 0.87, 0.87 | 0.94, 0.93, 0.97 |
| Process per transfer, mean of four rounds, µs | 1.87, 1.72, 1.78 | 1.79, 1.91, 1.90 |
| Heap per unexpired key, B | 1.22 on five replicas | 1.55 on one |

The owner of a full shard still pays about 0.1 µs more per transfer, and all five replicas about 0.35 µs less for the insert.
