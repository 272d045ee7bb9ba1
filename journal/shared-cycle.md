# Ordered cycles when cores are scarce

## Problem

At 60,000 transfers/s, most CPU time went to wakeups, and on 12 cores `e83cf72` finished only 7,000 to 12,000/s. At 200,000/s, the peer sockets,
consensus, the WAL and the link proxy took 6.5 cores.

Profiles with kernel stacks showed that this cost is per cycle and not per byte: copies and checksums were each below 1% of a node. A WAL sync takes
140 to 280 us of CPU at any size from 8 to 64 KiB, and the rest of a node's cycle about 1.2 ms, much of it in cold caches. So the remedy is fewer
cycles, and an order that keeps their latency low.

## Decision

Consensus runs on the event loop of the peer sockets. While a thread waits for a core for over 0.6 ms per interval, by the kernel's scheduler
statistics, the interval grows. Above 9 ms the permitted wait grows too, and the limit is 20 ms. Cycle threads then replace the other threads.
Each reads the sockets, runs consensus, starts the
WAL sync, runs its workers, and writes. There is one per node while the work needs less than 0.7 cores, and otherwise one per worker. A cycle that
overruns its interval reads more input the next time, so batches keep growing under overload.

Running the workers on the event loop's own thread was rejected, because a hung worker would stop the heartbeats. The loop is instead a lock that a
cycle thread holds only around its socket and consensus steps, and the loop's own thread resumes when a cycle is 25 ms late.

The link proxy polls every 0.4 ms on fewer threads, which can only lengthen its delays.

## Measurements

All are of `peak`, and the cores include the generator and the proxy. Each block is one run, in which the settings alternated every 3 s, three or
four times each. Blocks of 15 nodes ran on a quiet host, with 1 to 10 M accounts.

| Cluster, cores, rate | Threads | Interval, ms | Cores used | p50, ms | p99, ms | Finished/s |
|---|---|---|---|---|---|---|
| 5 x 1, 10, 90,000/s | Separate | 8 | 8.1 to 8.4 | 346 to 373 | 464 to 531 | All |
| | Separate | 4 | 8.6 to 8.9 | 325 to 364 | 442 to 514 | All |
| | Cycle per worker | 8 | 7.7 | 334 to 345 | 445 to 472 | All |
| | Cycle per worker | 5 | 8.2 to 8.3 | 314 to 345 | 429 to 477 | All |
| 5 x 3, 32, 450,000/s (overload) | Separate | 8 | 26.9 | | | 281,000 |
| | Cycle per worker | 8; 12 | 27.1; 27.8 | | | 307,000; 325,000 |
| 5 x 3, 32, 60,000/s | Separate | 0.5; 1 | 21.9; 20.3 | 278; 279 | 388; 391 | All |
| | Cycle per worker | 1 | 20.7 | 277 | 390 | All |
| 5 x 3, 12, 60,000/s | One cycle | 5; 8; 12 | 9.5; 7.9; 7.2 | 310; 326; 353 | 422; 439; 468 | All |
| | Cycle per worker | 8 | 9.2 | 329 | 443 | All |
| | First policy | | 10.5 | 298 to 337 | 444, worst second 529 | All |
| 5 x 3, 10, 60,000/s | One cycle | 12 | 7.4 | 368 | 476, worst second 495 | All |
| | First policy | | 9.2 | 316 to 432 | 445, worst second 633 | All |
| 5 x 3, 8, 60,000/s | One cycle | 14 | 7.1 | 413 | 535, worst second 634 | All |

With separate threads at 8 ms and 295,000/s, the sockets and consensus took 2.4 cores, the WAL 0.8 and the proxy 1.0.

### Too few cores

`peak` at 60,000/s on 5 x 3 nodes with 200,000 accounts, no ahead-of-time cache and a busy host; one run each.

| Cores | Change | Finished/s |
|---|---|---|
| 6 | Intervals of at most 10 ms | 600 to 2,500; the cycles alone took 3.2 cores |
| 6 | At most 20 ms | 10,000 to 14,000; admission took the long cycles for a queue, and left a core idle |
| 6 | Admission ignores four times the interval's excess over 8 ms | 28,000 |
| 8 | The same | All, with a p99 of 520 to 700 ms |

## Wrong guesses

- The first policy aimed at a wait of a fifth of the time, and had only the single cycle. It kept the host so full that every disturbance showed in
  the latency. The best fixed intervals above all had a wait of about half a millisecond per cycle, which became the target.
- The cycle alone was not enough for 12 cores. Local clusters omitted C2 below one core per node, which gave about 32,000/s. They now omit it below
  half a core. On 6 cores with C2, latencies were still above 4 s when the run timed out.
- Time slices of 0.3 ms (`sched_setattr`) for the WAL, API and proxy threads halved the WAL thread's wait for a core, and did not change the
  latency of transfers. Neither did `SCHED_BATCH` for the compilers and background writers.
- `O_DIRECT` saved 1 to 23% of a sync's CPU in a C program, which does not justify a second write path. Overwriting allocated blocks saves
  22 to 38%, and the WAL already does that when it reuses a file.

## A busy host looked like a full link

On 12 busy cores the congestion window fell 181 times in a minute without any loss, and frames were compressed. There were three causes.

- A receiver acknowledged the first packet of a read, whose delay includes the receiver's whole cycle. It now acknowledges the last.
- An idle link's window fell to its minimum whenever two probes were late. In the simulated session, the next burst then waited 2.1 s. A sender
  with less than the minimum window in flight now keeps its window.
- Single datagrams were overtaken, which moves a link's data to datagrams for 30 s. The proxy scheduled them by relative delays, so a pause of its
  thread could reorder them. It now queues them by absolute time.
