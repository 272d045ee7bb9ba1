# From 20,000 transfers/s towards 300,000 on one host

These are single runs of `peak` with 4 M or 10 M accounts unless stated. Other work used 2 to 17 of the host's 32 cores
throughout, so they show directions, not sizes. The alternating comparisons on a quiet host are in
[trade-offs.md](trade-offs.md) and [baseline.md](baseline.md). The work continues in
[full-size-throughput.md](full-size-throughput.md).

## What each change did

| Change | Evidence before | After |
|---|---|---|
| Batch interval that grows with worker utilization, batched history reads, one API thread | 19 cores at both 20,000/s and 60,000/s: wakeups, frames and fsyncs, not transfers | Compared together in [trade-offs.md](trade-offs.md) |
| Prefetch the rows of 32 commands | Apply benchmark: 3.6 µs per transfer | 2.6 µs |
| Channel messages in one array per queue | `MessageQueue.trim` was 4.6 to 6.5% of worker samples | 0.4% |
| Fixed, pre-touched heap and young generation | Young pauses of 65 to 240 ms; p99 514 ms at 60,000/s | Pauses of 17 to 85 ms; p99 399 ms with 40 M accounts |
| Followers defer channel messages, and ids in a `HashMap` | Workers 40 to 47 µs per transfer | 44 µs: no gain, because the `HashMap` took 14% of worker samples |
| Longer allocation prefetch | Workers 10.5 to 11.2 cores at 240,000/s | 8.5 cores |
| Ids in rings, staggered index writes, CUBIC (not separated) | 92 µs per transfer at 240,000/s; a 500 ms stall at the 4 millionth transfer of every run | 78 µs at 300,000/s, no miss, p99 585 ms, no such stall |
| Catch-up applies through a 64 KiB window | `storm`: 51,884 refusals when the site returned | None |

The stall was the key index. All 60 shards reached 65,536 keys in the same second, so 300 replicas sorted and synced their
first run at once, in code that had not been compiled yet.

## What failed

- **Raising the benchmark's `nice` priority** changed nothing, and cost three runs before it was noticed. The kernel
  divides the CPU between scheduler autogroups first.
- **Boxed ids in a `HashMap`**, chosen for their adjacent buckets, were slower than the primitive map that they replaced:
  each lookup follows two more pointers.
- **Pinning two nodes to four cores** saved no CPU and raised p99 from about 600 ms to 1,300 to 1,650 ms.
- **`SCHED_BATCH`, and a higher priority for workers,** gave p99 of about 510 ms against 520 to 635 ms in the adjacent
  intervals of one run. That is within its noise, so neither is used.
- **Pre-touching a heap that can still grow** gave a 923 ms pause when it grew. Pre-touch needs `-Xms` equal to `-Xmx`.
- **Eight GC threads instead of four** shortened pauses to 20 to 60 ms, but that run had 40 M accounts and was overloaded at
  300,000/s, so it decided nothing.
- **Allocation** is about 12 kB per transfer over all nodes, but no site in the profile has more than 5.3% of it.

## The hardware

A C program on the same host: a dependent random read takes 218 ns with one thread and 243 ns with 32, with huge pages.
Sequential writes reach 10 GB/s with one thread and 4.8 GB/s each with 32. The first touch of a page runs at 0.84 GB/s
per thread, which explains the collector pauses above, and 70% of the history writers' samples.

A transfer that costs 2.6 µs in the apply benchmark costs a worker 6.5 to 8.5 µs per replica in the cluster. The worker
also routes, forwards and reads, and it shares its core's cache with about 100 other busy threads. Its profile is flat: after
the changes above, the largest item is the account prefetch at 5%.
