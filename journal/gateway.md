# HTTP gateway

## Problem

At 500,000 transfers/s on 32 cores, everything together may cost 64 µs of CPU per transfer. The gateway handles the
transfer and one read, so its target is about 2 µs per batch line. Results come from shard worker threads, 250 ms to 25 s
after their requests, and 1.5 M can be outstanding.

## Decisions

Only the allocator was built both ways. The other alternatives were rejected by reasoning, so the gain of each choice by
itself is not measured.

| Topic | Choice | Rejected |
|---|---|---|
| Parsing | One non-blocking Jackson parser per event loop, fed one line at a time and replaced after an error | A parser per line allocates its state each time. One parser over the whole stream lets a truncated line consume the next |
| Single and batch | Both fill `Fields` and go through `OperationExecutor` | Two sets of validation rules would diverge |
| HTTP/2 | A frame listener behind the `Exchange` class, with 16,384 streams | Netty's multiplex handler creates a channel and a pipeline per request. The usual 100 streams allow 400 requests/s per connection at 250 ms |
| Results | One queue per event loop. The first result wakes the loop; while results keep arriving, it drains every 1 ms | A task per result costs a wakeup and a socket write each |
| Backpressure | A batch stops reading at 200,000 outstanding lines or when its share of the [memory budget](memory-budget.md) is full | Netty's 64 KiB write watermark would deadlock a client that sends its whole batch before it reads |
| Fair share | A caller may have as many operations outstanding as remain free | A fixed share per participant wastes capacity when one participant sends most of the traffic |
| Unknown token | Rejected after a confirmed settings read that starts after the request arrives | Joining a read in flight can miss a token created just before the request |
| Payee's rights | The gateway reads the payee account and caches its participant, which never changes | The payer's shard learns that participant only with the credit |
| Events | Each shard's history is polled separately; the cursor is the vector of offsets with a checksum | A push from apply needs a second path for catch-up. Polling in rounds lets one stalled shard block all |

## Measurements

`GatewayBenchmark`: CPU time of one event loop in µs per operation, three warm runs each, on a shared 32-core EPYC
virtual machine while other builds ran. The processes ran one after another, not alternately, so the differences
include host noise. They give no reason to leave Netty's default adaptive allocator.

| Configuration | Batch line | HTTP/2 request | HTTP/1.1 request | Event |
|---|---|---|---|---|
| Adaptive allocator, under Flight Recorder | 1.97, 2.00, 1.66 | 10.5, 12.9, 14.9 | 32.9, 35.1, 34.1 | 1.89, 1.84, 1.75 |
| Pooled allocator | 1.76, 1.92, 1.71 | 15.3, 14.2, 12.2 | 24.4, 33.4, 32.4 | 1.77, 1.67, 1.76 |
| Adaptive allocator | 1.33, 1.31, 1.24 | 7.3, 7.2, 6.0 | 20.8, 20.6, 23.1 | 1.12, 0.96, 1.68 |

The profile is flat: the largest method, in Jackson's generator, has 10% of the samples. At the worst figure, 130,000
HTTP/2 requests/s cost two cores. The benchmark saturates the loop, so it understates the system calls per operation at
lower rates.

On a cluster of 5 x 2 nodes with the `wan` profile, one run each:

- Five `curl` batches sent 1,200,000 transfers in 20.8 s with one participant's token, and all got status 200. That
  participant's event stream had each key exactly once, and had stopped growing when the batches ended.
- Reading that history from the start at another site took 2.8 s, 430,000 events/s.
- One batch of 500,000 `create_account` lines took 2.4 s, with no 429.
- A client that sent reads and received nothing was blocked after 693,000 lines, and got results when it began to read.
- An event stream at a partitioned site ended with `no_quorum`. Its last cursor, used at another site, returned the
  transfer made during the partition.

## Findings

Revoking a token id that the participant never had can answer 200, because revoked ids are not stored and a retry must
succeed. An operator could take that for the revocation of the intended token, so the answer now lists the ids that
remain valid. The control shard has since come to store every issued id, so an id that was never issued gets 404.
