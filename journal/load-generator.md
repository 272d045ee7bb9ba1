# Load generator

## Problem

The generator shares a 32-core host with 15 nodes. At 500,000 transfers/s everything together may use 64 us of CPU per
transfer, so the generator's budget is about 6 us, including one read. It must also remember tens of millions of keys
well enough to check each, without pauses that would be reported as the cluster's latency.

## Decisions

These four were made by reasoning; the alternatives were not built.

- **Requests are recomputed, not stored.** A saga is a function of the seed, the worker and its sequence number. The only
  record is four bytes: the observed outcome and 28 bits of a hash of the transfer id. Expected balances are computed
  after the load, so the load makes no random access to a table of 40 M accounts.
- **Approval sagas use `wait=accepted`.** Waiting for the terminal state would keep 1.5 M requests open and resend
  300,000 of them at the moment of the takeover. The verdict's response gives the terminal state instead, and
  `finished_ms` comes from `/v1/status`. One inherited saga in 50 is awaited, as a client-side cross-check.
- **A saga that the lost owner never asked about counts as inherited.** It reaches the endpoint for the first time from
  the new owner. If it waited the usual 21 s, that one saga would decide `finished_ms`. It is recognized by its age.
- **Libraries stay on the hot path.** Jackson's streaming parser read the results until it was the largest cost, and Commons RNG samples the Zipf
  distribution by rejection-inversion.

## CPU per transfer

Measured with `peak` against a throwaway stub of 15 listeners that answers after 250 ms, in three writes per request
chunk. Each row is one run, on a host with a load average of 15 to 36 from other work, so differences below about 1 us
mean nothing.

| Version | us at 500,000/s | us at 60,000/s |
|---|---|---|
| Event-driven reads, one write per site per 2 ms tick (estimated from a JFR recording, 40 M accounts) | about 7 | not measured |
| Sockets polled once per tick, soft heap limit of 4 GiB (1 M accounts, as below) | 7.4 | 25.5 |
| Also one write per tick, to the next site in turn | 5.8 | 17.3 |

The first version used 1.2 cores at only 20,000/s against a real cluster, so the fixed cost was the target. The guess
that it came from waking up for each packet was not confirmed: polling once per tick showed no gain at 500,000/s, and
its effect at low rates was not isolated. Going from 10,000 to about 2,000 socket writes per second saved half a core
at 60,000/s.

In the second run, p50 was 256 ms and p99 260 ms at 500,000/s, of which the stub accounts for 250 to 254. In the third,
on a busier host, p99 was 258 ms at 60,000/s but 694 ms at 500,000/s; the cause was not investigated. Four threads are
then more than 70% busy, so use `--participants 8` near that rate and watch `send_lag`. JSON parsing is the largest
remaining item in the profile.

## Halving the cost

The generator took 10 to 13 us per saga of `peak` beside a real cluster, and 600,000/s leaves it 4. These are single windows of 2 s
against a throwaway stub of 15 listeners, with 1 M accounts, on 16 cores of a host whose other cores were busy. They count the load threads.

| Version, cumulative | us at 300,000/s | us at 600,000/s |
|---|---|---|
| Before | 12.6 | 7.0 (with Shenandoah) |
| `JsonLineReader` instead of Jackson's tokenizer; three threads instead of eight; finished plans kept for the reads (with Shenandoah) | 7.3 | |
| One sleep per thread and 2 ms; prefetching each operation, its plan, request, key and outcome | 8.4 with ZGC, 8.0 with Shenandoah | |
| Plans recomputed again; an operation holds all that its answer needs | | 3.9 with ZGC, 3.6 with Shenandoah |

- **The parser** fell from about 33% of the profile to 9%, yet by itself it moved the total only from 2.7 to 2.3 cores at 200,000/s. It still
  validates every byte, and a test compares it with Jackson on 20,000 mutated lines. It also replaced a separate filter for 429 lines.
- **Threads.** Two instead of eight took 1.3 instead of 2.3 cores at 200,000/s: fewer wake-ups, and warmer caches.
- **Keeping a finished saga's plan failed.** A cache miss cost about 450 ns, and a plan is four objects. Recomputing it costs 170 ns.
  Prefetching the whole graph did not help either; it only moved the time into the prefetch loop.
- **Shenandoah** gained 5 to 8%, which is within the noise, and some JDK builds lack it. ZGC stays.
- **Adding latencies to the histograms in batches, and a second prefetch loop,** gained nothing in two alternating pairs, and were dropped.
- Beside a real 5 x 3 cluster on 32 cores, the whole process took 7.8 to 8.4 us at 200,000/s and 4.9 to 5.6 at 350,000/s (the runs without a lasting overload). That is
  about one core plus 2.5 us per saga. It created 40 M accounts in 32 s; the host then had 74 GB in use.
- About a fifth of the rest is the kernel's socket code. That part depends on the number of reads and writes, not on the rate.

## Towards 2 us, with the link proxy: not reached

At 600,000/s the generator and the proxy together have 2 us per saga of `peak`; they took 10.6 at 280,000/s. All figures here are from a shared 32-core host.

| Process and load | CPU | Shares of a profile with kernel stacks |
|---|---|---|
| Proxy, 5 x 3 nodes, 30,000/s | 1.0 core | Writes 33%, sleeping and waking 21%, reads 15%, of which acknowledgements 9, `epoll_wait` 6%, buffer allocation 6%. The datagram relay is a fifth of the total. |
| Generator, batches to a stub, 300,000/s | 6.2 us | Planning and encoding 17%, parsing 16%, socket reads 13%, cache misses on the operations 10%, checks and histograms 10%, socket writes 7% |
| Generator, HTTP/2 to a stub, 120,000/s | 21 us | HPACK 14%, parsing 12%, socket reads 9%, finding the stream's operation 7%, socket writes 5% |

Two thirds of the proxy's time is in the kernel, per write of a node and not per byte. Its one core alone is 1.7 us at 600,000/s, so the budget needs fewer writes between the nodes. No part of the generator exceeds a sixth.

| Change | Its own gain |
|---|---|
| The prefetch loop makes no virtual call, an operation copies what its answer needs, and a single HTTP/2 request has no entry in a map (`84cd59de`) | **None that exceeds the noise.** With the connection pool of `scheme`, three alternating pairs at 200,000/s took 6.5, 5.8 and 6.4 us, against 6.5, 6.3 and 6.3 for 0.4.0. In the profile, delivering a result fell from 20 to 18%, and the map's lookup left the list. |
| One thread per 25,000 HTTP/2 sagas/s, instead of one per participant (`84cd59de`) | Not measured, because the host's load average was above 80 in each attempt. Removed. |
| Two stream threads and one relay thread in the proxy for 15 nodes, instead of four and two (`d6eedf30`) | Not measured either. The profile allows at most 14%, and busier threads may lengthen the delays. Removed. |

Rejected without building: Unix sockets to the proxy would also make the nodes look cheaper than they are over TCP; `netem` needs privileges and gives TCP other round trips; a longer tick adds to the measured latency.

## Garbage collector

`bin/sagaledger` runs `bench` with ZGC; its longest pause at 500,000/s was 0.06 ms. With default limits it let the heap
grow to 19 GiB for 1.1 GiB of live data, which is memory taken from the nodes, hence the soft limit.

## Trace files

113 variants of the three trace files gave no silent misread. Semicolon- and tab-separated files were rejected at
first, and are now read. `1.000` and `1.2E+7` are rejected: the first is ambiguous, and the second has lost digits.
