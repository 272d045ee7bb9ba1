# One event feed per node

## Problem

Each stream polled every shard, the shard decoded every bank's transfers for it, and the gateway dropped the others' (0.45 µs per transfer and stream). Each poll reserved 670 kB.
With 256 streams at 60,000 transfers/s, the read threads took two cores, payments were refused, and events were 5 s late and falling further behind.

## Design

| Part | Choice | Alternatives, none of which was built |
|---|---|---|
| Who reads | One `EventFeed` per node asks each shard every 100 ms, with a bit set of the subscribed participants. | A feed per event loop needs no hand-over between threads, but repeats every read up to eight times. A push from the replica needs its own failover, flow control and detection of a replica that is cut off; a read gets those from the router. |
| Cursor | Streams that have caught up share one position, and its text is encoded once per round. | A position per stream costs streams times shards in every round. |
| Joining | A stream reads the gap itself, and buffers its events from the feed meanwhile. | Without the buffer it chases a moving end. After a site's loss, 600 such streams would each have to scan all new transfers, which at 60,000/s takes 8 cores (calculated), so they might never catch up. |
| A participant above its share | Its new events are charged but not delayed. Only its client, its memory or 30% of a thread make a stream a replay. | Delaying them turns every stream into a replay during an overload, which is the old cost. |
| Partition | The shards that equal it modulo the count | A hash of the payer allows any count, but every consumer's replay would scan all shards. |
| Page memory | 62 kB, growing with the previous page | |

Each page names the version of the subscribers for which it was read, so a stream never takes a page that was read before it subscribed. A shard's tail that fails is discarded, because
clients that reconnect at once would otherwise keep it, and its error, alive.

## Measurement

Five nodes with 60 shards and the load generator shared ten cores of an otherwise idle AMD EPYC host, at 60,000 transfers/s. `dac9e979` and `d6e08199` ran alternately, three times each, and each figure covers 8 to 10 s.
The generator counted the events and checked no content; `verify` and the simulator do that.

| | Before | With the feed |
|---|---|---|
| Payments' p99 without streams, ms | 445, 421, 406 | 410, 404, 405 |
| The same with 256 streams | 3,187, 1,773, 1,604 | 424, 416, 442 |
| Refused payments | 0, 1,202, 28,529 | 0, 0, 0 |
| Events delivered per second, of 120,000 | 26,000, 36,000, 37,000 | 120,000 in each |
| Events' p99, ms | 9,236, 8,940, 8,551 | 251, 223, 236 |
| Cores of all read threads | 1.6, 2.2, 2.2 | 0.12, 0.12, 0.13 |
| 3,000 streams: payments' p99 without and with them, ms | Not run | 409 and 457, 419 and 505, 418 and 490 |
| 3,000 streams: events' p99, ms | Not run | 257, 264, 268, and no payment was refused |
| 64 of 256 banks replay at once, without payments: events per second | 59,000, 62,000, 56,000 | 188,000, 225,000, 213,000 |

The last row is the gain of the column filter alone, and the others are mostly that of the feed. With 3,000 streams the API threads take 0.6 more cores, presumably for one write per stream and round.

## Wrong guesses

- The filter was expected to cost 20 ns per record. It costs about 60, or 235 ns per transfer with its three entries. The profile is flat: finding a record's shape and row takes as long as decoding the three columns.
  Participants are charged the measured value.
- The stored payee's participant can be only a hint, which the response omits. The simulator's new comparison of each participant's events with the whole stream found those extra rows; the gateway would have dropped them.

## What remains

- A replica scans its new rows once for each node of its site that has streams, and not once in all. By the figures above, that is at most 1.4 cores per site at 600,000 transfers/s and ten nodes (calculated). A cache of the tail would remove it.
- A replay still scans all transfers of its shards. A summary of the participants in each block would let a small bank skip most of them, and costs stored bytes.
- Opening a stream takes two confirmed reads per shard, and a group of events carries a cursor of about 10 characters per shard.
