# One memory budget for the gateway

## Problem

The gateway had five separate limits (body, line, 256 MiB unsent per connection, 64 MiB per batch, 128 MiB per node), and none
counted what was in progress or who held it. `FloodTest` runs a gateway with a 96 MiB heap against 17 floods. With those limits,
17 of its 20 cases failed, most by exhausting the heap or the direct memory, with or without a token.
On five nodes with 512 MiB heaps, one batch of 20,000 `list_entries` lines with
`limit: 1000` returned 8 results and killed its node.

## Decisions

Only the chosen design was built. The alternatives were rejected by reasoning.

| Topic | Choice | Rejected |
|---|---|---|
| Fair share | A participant holds at most what remains free, and a request at most what remains of its participant's share | With the first rule alone, one unread batch blocks the verdicts of its own participant |
| Results | A line reserves its largest result before it starts | Counting written results is too late: one socket read starts 1,500 pages of 130 kB |
| No room | A batch or an event stream waits; a single request gets 429 | A waiting single request needs memory too, and HTTP/2 allows 16,384 per connection |
| Waiting | Polling, from 2 to 200 ms, and a retry whenever the batch's own results are sent | A queue of waiters needs a lock and cross-thread wakeups on every release |
| Callers without a token | A quarter of the budget; when it is full, large holders and then the oldest connections are closed | Refusing new connections lets one caller exclude everybody, because every client starts without a token |
| A connection's buffers | A constant plus the measured peak | The worst case, about 200 KiB, would allow 300 connections on a 512 MiB heap |
| Decoding | Slices of 2,000 bytes, with a pause between any two | Netty decodes a whole 64 KiB read, which can be 10,000 chunk or header objects, and closes at 128 pipelined requests |
| HTTP/2 window | 64 KiB, enlarged to 1 MiB after authentication | 1 MiB from the start is memory promised to anybody |
| An unverified token on HTTP/2 | Its first 64 KiB are queued as anonymous memory, at most 512 KiB per connection | HTTP/2 cannot withhold the first window. Not reading the socket would let one bad token stall a proxy's shared connection |
| A refusal that cannot be buffered | On HTTP/2, a 429 without a body | A body waits for the client's window. `REFUSED_STREAM` counts towards Netty's limit on resets, which closes the connection |

The estimates in `ResultSize` are not strict maxima: references made of escaped characters exceed those of a page. A written result counts
with its real size, so the next lines then wait longer.

## Measurements

On a shared 32-core virtual machine, with a load average of 25 to 35 from other builds.

One run each of the batch above, while another participant sent one transfer at a time to the same node, without WAN delay:

| | Results | Time | Other participant, before | During the batch |
|---|---|---|---|---|
| Separate limits | 8 | The node died | p50 16 ms | Stalled for 15.6 s, then reset |
| Budget | 20,000 | 16.3 s | p50 22 ms | p50 121 ms, maximum 215 ms, no error |

The other participant waits behind about 80 pages in the worker's queue. The budget bounds memory; it does not schedule work.

`GatewayBenchmark`, µs of CPU per operation, three alternating processes with three warm runs each:

| | Batch line | HTTP/2 request |
|---|---|---|
| Separate limits | 2.18 2.00 2.11, 1.84 2.11 1.96, 2.14 2.16 1.74 | 11.1 10.1 10.9, 12.7 9.9 12.0, 13.9 11.9 13.3 |
| Budget | 2.48 2.43 2.67, 2.54 1.75 2.03, 2.78 2.44 2.31 | 13.6 14.8 15.1, 14.9 13.7 10.8, 15.1 14.3 14.6 |

The medians rise by 0.3 µs per line and 2.7 µs per request. The benchmark's batches have a known length, so they now also include
the copy of the buffered body. The cost was not divided among the reservations, the slices and that copy.
