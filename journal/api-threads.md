# The cost of the API threads

## Problem

With the engine's new budget of about 50 µs per saga, the API threads' 12 µs were too many; the goal was 4. One HTTP/2 request per
operation cost them 51 µs per saga of `peak`, and the generator as much, so 200,000/s did not fit 32 cores. The Java client had never been
measured against a cluster.

Unless stated, a figure is one run of 5 x 1 nodes with 20 shards on 16 cores of a busy 32-core host. The same work varied by 30% between
runs there, so the shard workers' cost in the same run is given beside it. A saga of `peak` is about 2.2 operations.

## Batch lines

| `peak` at 100,000/s | API threads, µs per saga | Workers |
|---|---|---|
| Before | 12.8 | 47 |
| One task per batch in each direction, one paced cycle, templates; two runs | 8.9, 11.8 | 38, 48 |
| Also account limits from templates, and packed keys; two runs | 9.9, 9.4 | 44, 41 |

The first three changes were measured only together. In `GatewayBenchmark`, which keeps one thread warm, templates took an event from
1.5 to 1.8 µs down to 0.8 to 0.9, and left a batch line at 1.4 to 1.7, because parsing and cache misses dominate it.

The goal was missed. A cycle of 4 ms carries about 80 sagas, and a line costs three times as much in it as in the warm benchmark. We
attribute that to caches that other processes have emptied, without having read hardware counters. Of the 10 µs:

| Part | µs |
|---|---|
| System calls, mostly one write of about 18 µs per connection and cycle | 2.3 |
| Netty's pipeline and HTTP codec | 1.9 |
| Splitting lines, and Jackson | 2.0 |
| Validation, admission and the hand-over | 1.3 |
| Writing results | 2.3 |

The first two parts are mostly per cycle, so they shrink with the rate per node. A saga cost 7.2 µs at 30,000/s per node, and 12.1 µs with TLS
at 13,300/s per node (5 x 3 nodes on a quiet host).

- **The interval follows the open requests**, 2 µs each and at most 4 ms, instead of the workers' interval. A sequential client waits for
  nothing, and a loaded thread wakes 244 times per second.
- **Failed: delivering responses once per cycle.** Workers' batches that arrive during a flush cause another. A timer that defers them cut
  the writes from 2,220 to 1,670 per second, but not the CPU (0.23 of the workers' in both runs), and the median was 11 ms higher.
- **Not tried: a parser of our own.** It could save at most 1.6 µs, and would repeat Jackson's syntax checks.

## HTTP/2

| Change | Before | After |
|---|---|---|
| `Http2FrameBuffer` and the changes above; API threads at 50,000/s, µs per saga (workers: 66 and 64) | 51 | 35 |
| The same in `GatewayBenchmark`, µs per request, three warm runs | 11.3 to 11.4 | 6.8 to 8.3 |
| `Http2ClientCodec` and a faster result parser; generator, µs per saga | 52 at 50,000/s | 26 at 70,000/s with TLS |

Netty's frame writer takes four buffers and six promises per response, and each buffer is an entry of the socket's queue and an element of
`writev`. Stream states, flow control, HPACK and all input remain Netty's. They are about a third of what is left, too little for a state
machine of our own.

`peak` on 5 x 3 nodes with 40 M accounts, on a quiet 32-core host without the ahead-of-time cache; one run of 20 s each, with no violation:

| Protocol | Rate | p50, p99, ms | API threads, µs per saga | All cores |
|---|---|---|---|---|
| Batches, TLS | 200,000/s | 309, 464 | 12.1 | 22.6 |
| HTTP/2 | 200,000/s | 322, 447 | 25.3 | 24.2 |
| HTTP/2, TLS | 200,000/s | 364, 480 | 28.9 | 24.2 |
| HTTP/2, TLS | 270,000/s | 421, 596; 25,167 refusals in the warm-up | 25.2 | 26.0 |

## HTTP/1.1

`wrk` with TLS got a p99 of 328 ms on 30 connections. On 4,000 connections to one node it got **no response in 25 s**. The limit of
20,000 file descriptors left room for 2,500 anonymous connections, and the oldest was closed for each new one. The client handled its
sockets in order, so each was closed before its handshake, and then reopened.

Pausing the listener would let idle connections delay everybody. Instead, the holders in the first half of the limit count as 10 s
younger. A flood needs half as many connections as before to displace a newcomer, and a pool always makes progress. The same test then
served 9,600/s at a median of 270 ms, with about 80 µs of the API thread per request, of which system calls and TLS were half. The p99 was
1.2 s, and 7,700 connections were still closed; we did not separate the start from the steady state.

## The Java client

`bench-client` with TLS at 100,000/s, on two cores. `bench` had a p99 of 355 ms at the same site and rate.

| Version | Client's CPU per transfer, µs | p99, ms |
|---|---|---|
| Unchanged, at only 70,000/s and with a profiler | 21.0 | 1,081 |
| Unfinished operations in a linked list instead of a hash set (with the fault below) | 16.8 | 617 |
| `CompletionExecutor` instead of a virtual thread per result (with the fault below) | 14.6 | 546 |
| Without the fault | 15.4 | 492 |
| A batch drops each answered operation | 14.7 | 524 |
| The benchmark no longer takes a new branch when the measurement starts; two runs | 13.4, 12.9 | 394, 428 |

The goal of 20 ms above `bench` was missed. The median second has a p99 of 365 to 370 ms, and a few slower seconds set the total. The young
collections of the default collector pause the client for 15 to 100 ms on two cores, which is the likely cause. At 30,000/s with more
cores the p99 was 359 ms, and at 1,000/s it was 330 ms.

A later profile used a mock node without TLS and 27,000 unfinished transfers, because the host was too busy to measure latency. A transfer took 13 to 17 µs and allocated 4.5 kB. Parsing
results was 70% of the Java samples, and half of their fields are steps. A young collection took 20 to 120 ms of CPU time, or 30 to 50 ms with a fixed heap. ZGC paused for at most 2 ms, and took 16 to 19 µs
per transfer. `bench` runs with ZGC and `bench-client` does not, so their difference includes the collector's. An unfinished operation now has two objects fewer, whose effect was not measured.

- `listEvents` read the rest of the stream to keep its connection, so paging through 2 M events did not finish in 40 s. It now cancels a
  long rest, and reads 160,000 to 188,000 events/s. Our first version of that read from a body that Jackson had closed. Every batch then
  marked its node as failed, with all results correct; only the node's own histogram showed that 58% of the transfers went elsewhere.
- **Failed: a hand-written deserializer** for transfers took 2.5 to 3.4 µs against 2.7 to 3.4 with data binding. Tokenizing dominates.

## Events and approvals

Following the events of `peak` at 100,000/s with TLS had a lag of 206 ms at p99, and added about 3 µs per saga to the API threads.
`approval` at 24,000/s with TLS between the nodes and on the API cost the approval threads 12 µs per saga. Neither was changed.
