# What limits `scheme`

## Problem

[`scheme`](scheme-workload.md#on-5-x-3-nodes-at-8461b51a) had a p99 of 578 ms at 10,000/s, delivered events 10 s late at 30,000/s, and collapsed above that. The nodes allocated 131 kB per payment.
The target of 100,000/s leaves 280 us of CPU time per payment.

**It now carries 60,000/s without a miss, and meets the p99 of 500 ms up to about 20,000/s. The target is missed.**

## Results, at `6ee55091`

Single runs on 5 x 3 nodes of an idle 32-core host, with the ahead-of-time cache, 2 M accounts and `--check-fraction 0.002`. They measured 8 s after a warm-up of 12 to 27 s, or 28 and 36 s with a fault.
Steal was at most 0.1 cores, and none had a violation. The build also has two commits per transfer and the new JSON reader, so the gains are not only those of this page.

| Load | p50 / p99, ms | Misses | Events' p99 | Cores | us per payment | Allocated |
|---|---|---|---|---|---|---|
| 10,000/s | 329 / 456 | 0 | 337 ms | 20.6 | 2,054 | 126 kB |
| 30,000/s | 380 / 522 | 0 | 395 ms | 24.9 | 826 | 93 kB |
| 60,000/s, with a `send_lag` of 54 ms at p99 | 582 / 930 | 0 | **9.1 s** | 29.5 | 487 | 84 kB |
| 20,000/s, 3,000 banks | 345 / 480 | 0 | 356 ms | 24.9 | 1,232 | |
| 30,000/s; s1, the busiest site, is dead for 8 s | 483 / **2,261** at the other sites, slowest **5,050** | 0 | 2.3 s | 28.3 | 944 | |
| 30,000/s; the largest bank is silent for 30 s | 386 / 597 between the others, slowest **3,962** | 0 between the others | | 25.6 | 859 | |

Both faults miss the bound of 2 s on a payment's delay. The silent bank's payments expired for 15 s, and then ended at once with `AB08`. A run at 70,000/s, before the generator's listener was fixed, finished 54,000/s.

With 1,024 equal banks that have both endpoints, five nodes finished all of 60,000/s, in one run each: a p99 of 783 ms on 14.6 cores, and of 3,659 ms on 12.7 cores if each of the two endpoints takes 1.2 s.
On 12 cores of a busy host, before the minimum share was lowered, they had finished 22,000 and 35,000/s with a p50 of 8 s.

## Where the time goes

| us per payment | At 60,000/s | Largest items, from a profile of 5 x 1 nodes at 24,000/s with three commits |
|---|---|---|
| Workers and the cycle | 164 | Apply on five replicas 73, of which prefetching 10, notices 10 and history blocks 4; reads 5; lines to the relays 6; consensus and peers 21 |
| API | 115 | Kernel 19, TLS 9, HTTP decoding with its handlers 21, results 10, events 6 |
| Generator | 84 | Writing requests 15, parsing and checking about 14 |
| Posts and the relay | 41 | Writing a post 10, reading it 6, polling 5 |
| Storage | 26 | Event scans 5, the details of entry pages 4 |
| Compiler, collector, WAL, timers, proxy | 57 | |

The limit is about 50 us, by estimate: 22 for the API's socket calls and TLS as measured, as much again in the generator, and 7 for five replicas of a [flat program](time-table.md). A payment takes ten times that.
The profile is flat, and the cost is mostly fixed: 10,000/s takes 20.6 cores, and each further 10,000/s takes under 2. The fixed part shrinks only because cycles lengthen when threads wait for cores, which is what raises the p99.
The 131 kB were not the cause, because the collector takes 10 us. About half of the allocation is in the workers and the cycle, mostly copies of the 200 B of text.

## The collapse was not a lack of CPU time

| Cause | Evidence | Change, and its own gain |
|---|---|---|
| Small batches that waited for memory held the memory, so a bank that once filled its share finished nothing until its load ended | On 12 cores at 24,000/s, exactly the largest bank's 45% were refused, with no admission limit, three cores idle, and 107 MB held by that bank | The 65th stalled batch gets 429, and a started batch frees its buffers. `bench` gives 56 kB of heap per payment per second instead of 20. Together with the next row: 24,000/s finished instead of 13,000/s, until the profiler's start overloaded those cores. |
| The cache's training had no banks' traffic | Compilers took a third or more of the CPU time in the first 9 s | Training includes `scheme`. The first second's p99 fell from 1,186 to 643 ms. |
| The generator accepted 16 connections per tick. Posts timed out in its backlog, and each timeout discarded a pool. Notices, which banks answer at once, also kept the timeout at 1 s. | Two of two runs at 30,000/s lost about a fifth of their payments from the start, with `AB08` for banks that were up. A reproduction logged connect timeouts. | It accepts all, and only requests count as samples. The same two runs had no such loss. The two changes were not measured apart. |
| One round of the largest bank's events exceeded the limits of 1 MiB unsent and 4 MiB buffered, so its replay never caught up | The code, and a lag of 10.5 s at 30,000/s | The limits are times, `EventWriter` encodes in slices, and such a replay keeps the priority of a stream: 395 ms |
| Each participant kept 100 writes/s, and a report had 256 participants, so 1,000 banks could not be limited below 100,000/s | The code, and 8 s of queueing | The minimum shares sum to at most 5,000/s, and a report has 1,024. In the model, three times the capacity from 1,000 to 3,000 banks gives full goodput and a delay of 165 to 242 ms. Not measured on processes. |
| A bank's verdicts counted against its share, and made a bank with 45% of the payments dominant | The code | Expected verdicts are free, and dominance needs 40% more than all others. Not measured. |

## Smaller changes

Profiles before and after, at 15,000 and 24,000/s on shared cores, so the figures are approximate.

| Change | Before; after |
|---|---|
| A notice takes the encoded details as they are, updates two maps instead of six, and stores its payer's participant | Adding and removing it: 22; 10 us. Prefetching whole blobs added 2. |
| Admission sums each participant once | 0.13; 0.05 cores on five nodes with 333 banks |
| A post waits 0.16 ms instead of 2 ms per open post | At most 60; 21 ms for a bank that takes 1.5 s, by calculation |
| Notices wait up to 100 ms for a request | Acknowledgements per payment: 0.37; 0.21, partly by the higher rate |
| One API thread per two cores | Not measured alone. The busiest site's nodes need 1.2 cores for the API at 60,000/s, by calculation. |

## Wrong guesses

- **That admission throttled the largest bank.** Its verdicts took 15 s, and still did after they had become free. The metrics showed no limit, and a full share of memory.
- **That the listed participants' part of the rate should be divided among them.** Reports list the heaviest, so the model's goodput fell to 60 to 75%. It was not committed.

## What remained

The late events, the slowest payments during both faults, and the scans of each node are the subject of [a later page](scheme-streams-and-faults.md).
