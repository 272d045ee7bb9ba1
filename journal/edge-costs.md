# The edges: API threads, load generator and link proxy

"us" is CPU time per saga of `peak`, which is about 2.1 operations.

## The problem

At 600,000/s the API threads have 2 us, and the generator and the proxy 2 together. They took 9 and 8. [Rows](data-path-rows.md) had gained nothing here.

A saga has about 200 B of requests and 800 B of results. **The floor is about 1.7 us, by estimate**: 0.6 for parsing and writing those bytes at 0.6 ns each, 0.3 for the kernel's two copies, and 0.8 for sockets.
That last part does not depend on the bytes. Each of the 8 participants has a connection to each of the 15 nodes, which gets one write of about 15 us per cycle of 4 ms.

## Result: both budgets are missed

`3d0c2280` and `2dae347f` ran alternately on a 32-core host of their own, with 5 x 3 nodes. No run had a miss or a violation.

    bin/sagaledger bench --workload peak --accounts 4000000 --rate 350000,60000 --warmup-s 20 --duration-s 9 --check-fraction 0.001

| us | 350,000/s: before | After | 60,000/s: before | After |
|---|---|---|---|---|
| API threads | 10.8, 10.3, 10.1 | 7.5, 7.3, 7.3 | 26, 23, 27 | **33, 31, 35** |
| Their allocation, B | 956 to 961 | 681 to 699 | 1,128 to 1,134 | 892 to 904 |
| Generator | 5.5, 5.2, 5.0 | 5.0, 4.7, 4.8 | 13.0, 11.9, 13.6 | 13.2, 12.1, 13.3 |
| Proxy | 2.4, 2.4, 2.5 | 2.0, 2.0, 2.0 | 14.5, 13.4, 15.2 | 10.5, 10.1, 11.1 |

The second commit also has all other changes of those hours. Two of them raise the API's cost. A node has two API threads instead of one (`99acd97d`), and two commits leave fewer requests open, which shortens the threads' cycle.
We attribute the rise at 60,000/s to these two, without having measured either alone.

## Batch lines

These are single runs of 5 x 1 nodes with one API thread at 150,000/s, on 12 cores of a busy host, with a profiler. The workers took 30.2 to 31.6 us in all four. A change's own gain is the difference of the frames that it touched.

| Commits, cumulative | API threads | Change | Its frames, before and after |
|---|---|---|---|
| `3d0c2280` | 8.4 | | |
| `ea391837` | | `JsonReader` instead of Jackson's tokenizer; strings stay ranges of the input | 1.29, 0.39 |
| | | `LineSplitter` copies many lines at a time | 0.47, 0.07 |
| `c75a32b8` | 6.7 | `JsonOutput` stores no reference per line, and formats eight digits at a time | 1.22, 0.99 |
| `d893423e` | | `OpenRows` is a ring instead of two hash tables | 0.67, 0.27 |
| `c3229a09` | 5.3, with two of the nodes at 8 ms | `EndedLines`, `LoopClock`, and UUIDs parsed from bytes | 0.45, 0.08 |
| `e285df9e` | 5.1 | A cycle of up to 8 ms above 5,000 open requests | 5.16 in three nodes at 4 ms, 4.61 in two at 8 ms, in one cluster. A response waits 1.8 ms longer. |

With two API threads and two commits, the same run took 5.6 us. The ring and the ended lines were profiled together, but touch different frames.

`BatchLineBenchmark` has no sockets and warm caches. Each figure is the best round of a process, and the two versions ran at the same time, three times.

| Line | Before: ns | B | After: ns | B |
|---|---|---|---|---|
| Plain transfer | 1,124, 1,156, 1,403 | 528 | 548, 525, 919 | 292 |
| Another order of fields | 1,135, 1,131, 1,147 | 528 | 551, 524, 909 | 292 |
| Whitespace | 1,181, 1,295, 1,178 | 530 | 604, 558, 992 | 294 |
| Text key | 1,285, 1,366, 1,223 | 906 | 716, 610, 1,142 | 807 |
| Reference | 1,615, 1,487, 1,481 | 1,313 | 881, 792, 1,457 | 1,062 |
| Reference with an escape | 1,824, 1,817, 1,806 | 1,691 | 1,301, 1,196, 1,943 | 1,439 |
| Reference and metadata | 2,759, 3,033, 2,660 | 3,776 | 1,553, 1,477, 2,508 | 3,089 |
| `get_transfer` | 867, 1,001, 883 | 510 | 475, 458, 780 | 282 |
| `get_account` | 724, 1,038, 733 | 471 | 400, 392, 659 | 363 |

The third new process was 1.7 times as slow as the other two on every line, with equal allocation. We did not find out whether its core or its compiled code caused that.

- **One tokenizer.** The generator already had one that was compared with Jackson, so it moved to `core/json`. Jackson still decodes every escape, non-ASCII string and unusual number, and reads an invalid line again for its message.
  On 300,000 mutated lines, the old and the new parser accepted the same lines with the same values. 134 messages differed: 132 lines with two mistakes, of which each parser named another, and 2 broken byte order marks.
- **A reference store into an old object costs a memory fence** under G1. `Fields` stored an enum per value, `JsonOutput` its buffer twice per line, and `OpenRows` a source per row.
- **An uncontended atomic update is not cheap after a write.** Two of them had 0.17 us. They probably wait for the cache misses of the result's bytes; the host has no counters to confirm it.

### What failed

- **Predicting the next field's name** from the previous line (`e7cacdd4`, removed in `7a12c3c2`). The best warm run fell from 284 to 257 ns per result. In a cluster the generator's parsing stayed at 1.07 us against 1.08, in a run in which its other frames took 5% more, and the gateway's at 0.31.
- Copying short templates as two words, and a branch for numbers of one digit: no gain above the noise of a busy host. Not committed.
- Wrong guess: that the virtual machine disables speculative store bypass, which would serialize a writer whose position depends on its data. A loop with such stores took 4.3 ns against 3.3.

### What stands in the way

| Of the 4.8 us in the last profile | us |
|---|---|
| Kernel, Netty and waking up | 1.9 |
| Writing JSON | 0.9 |
| Validation, admission and the request's envelope, which takes a dozen interface calls | 0.8 |
| Cache misses on the response and on its open row | 0.4 |
| Splitting and parsing | 0.4 |
| The rest | 0.4 |

The first part is a cost per connection and cycle, and at 4,000 sagas/s per node it is 25 of 34 us. Only longer cycles, fewer threads or fewer connections reduce it.
The allocation that is left is short-lived: two `OperationStart`s, a view, a key and an id per line, and the objects of an account.

## One request per operation

Single runs of 5 x 1 nodes as above, without TLS. The rate of HTTP/2 per node is that of 240,000/s on 15 nodes.

| | API threads | Generator | Workers |
|---|---|---|---|
| HTTP/2 at 80,000/s, `3d0c2280` | 25.8 | 15.7 | 38.4 |
| With the parser, the writer, `93e285b9` and `0add5484` | 21.1 | 13.3 | 38.5 |
| HTTP/1.1 at 15,000/s, with all changes; not measured before | 94 | 108 | 85 |

| Change | Its frames, before and after |
|---|---|
| A loop instead of a stream over the URI, and a table of routes | 1.50, 0.89 |
| A connection reuses the hash of a token that HPACK repeats | 0.53, 0 |
| The body is an array instead of a pooled buffer | 0.96, 0.10 |
| Response headers are built once | 0.85, 0.64 |
| The generator adds no key or path to the HPACK table, and builds its headers as an array | 2.44, 0.95 |

The last change also saves the gateway some evictions, which a client that indexes its keys still causes. What is left is flat: Netty's streams, flow control and HPACK, and cache misses on the objects of a request that has waited 300 ms.
HTTP/1.1 spends 43% of the API's time and half of the generator's in the kernel, on thousands of cold connections. We changed nothing specific to it.

**The target of 250,000/s over HTTP/2 on one host was not run.**

## The generator

Encoding a field with one capacity check took the frames of a new transfer from 0.24 to 0.13 us. Netty's leak detection was on, and is now off, which was not measured alone. Of the 4.4 us of its load threads at 150,000/s, sockets and
waking up take 1.5, parsing 1.2, checks and histograms with their cache misses 0.85, planning and encoding 0.6, and holds 0.25. Its checks and arrivals did not change.

## The proxy

Each pipe had a timer, and a paced poll slept twice. `PollingLoop` sleeps once per tick. `LinkProxyBenchmark` sends 20,000 frames/s over 180 pipes; one run each:

| Threads, tick | CPU per frame, us | Error of the delay: p50, p99, us |
|---|---|---|
| Before: 4 | 33 | 640, 1,300 |
| 4, 0.5 ms | 32 | 570, 1,250 |
| **2, 0.5 ms** | 21 | 530, 1,170 |
| 2, 1 ms | 19 | 940, 2,120 |
| 1, 0.5 ms | 17 | 500, 1,190 |

So the guess was wrong: the tick alone gains little, and the number of threads decides. There is now one per 8 nodes, because a single one would also have to copy all bytes of 600,000/s. No frame arrived early.

Two later alternating pairs had 28.6 and 30.0 us before, and 17.2 and 17.5 after. The error fell from 630 to 470 us at p50, and from 1,120 to 1,050 at p99.

## One representation

Rare operations used to reach the workers as objects with callbacks, and the gateway's test fakes turned rows into objects behind a default method. Every request now is a row (`8309af93`), and only `BackendClient` keeps callbacks. This is for
simplicity, and was not timed. The router still returns a refused or failed-over request as an object, which the gateway encodes again to repeat it.

## The gateway by itself, in 0.5.0

CPU time of one event loop against a backend with canned responses, without TLS, on a shared 32-core EPYC virtual
machine. The ranges cover several warm runs of the `main` method of `GatewayBenchmark`, in the `gateway` module's test sources. The batch lines are
from `BatchLineBenchmark`, which has no sockets.

| Operation | CPU |
|---|---|
| Transfer as a batch line, parsed and answered | 0.5 to 0.9 µs |
| The same with a reference and three pairs of metadata | 1.5 to 2.5 µs |
| Transfer as one HTTP/2 request | 7 to 8 µs |
| Transfer as one HTTP/1.1 request | 27 to 29 µs |
| Event | 0.8 to 0.9 µs |

In a loaded node that shares its cores, an operation costs two to three times as much.
