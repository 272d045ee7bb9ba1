# Rows from the gateway to apply

"us" is CPU time per saga of `peak`, summed over all five replicas.

## The problem

[The time table](time-table.md) showed 86 us and 19 kB of allocation per saga, against 4.6 us of unavoidable work, and no hot spot. A transfer was parsed into a record, wrapped for the
dispatcher, the router, the forwarder and the owner, encoded for each hop, and decoded into a new record on each of the five replicas. Each layer kept a callback for it. Its response was built as a
record with a list of steps, encoded, decoded and written as JSON. A standalone program with flat batches needed 6 to 9 us, but had no elections, timers, admission or authentication.

## The design

A frequent request is a row of numbers from the parser to the state machine, and so is its response.

| Part | What it is |
|---|---|
| `RowRecord` | One reusable working copy: a type, the columns, and a tail for text. `RequestRow` and `ResponseRow` add the envelope: caller, shard, call id. |
| `RecordQueue` | Rows between two threads, in one array of longs. The API loop and a worker swap one per cycle and direction. |
| `RecordTable` | Rows in flight, by a sequential id. It replaces the maps of callbacks in the gateway, the router and the forwarder. |
| `ReplyDispatcher` | A reply's address is two numbers, a sink and a call id, where it was a closure. |
| `CreateTransfer`, `TransferResponseRow`, `AccountResponseRow` | Views of a row, with the accessors of the former records |

Transfers, holds, decisions, verdicts, and reads of an account or a transfer take this path, through batches and single requests alike. Any other write is a row whose tail is its encoding, so the
forwarder, the owner and the log have one representation.

**Each rule is still written once.** The views implement the interfaces that the rules already took, so validation, limits, fees and the JSON writer did not change and have no second copy. The log's stored
format was already columnar, and did not change either. So the recorded logs of all four releases replay through the new code, which is the test against the old rules.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| Where text goes | An immutable array per row that has any, shared by all copies of the row | One byte area per batch. A row in flight outlives its batch, so its text would be copied at each of four tables. A plain transfer has no text either way. |
| How a request in flight is kept | Pages of 16 rows by id, each freed when its last row ends | Keeping the whole batch and completing it by a watermark. Outcomes do not arrive in order: one saga that waits 25 s for a bank would pin its batch, and hold up the watermark. |
| Failover, refusals, retries, reads of old history | They become objects at that point, and take the existing code | Rows for them too. They are 2% of `peak`, and have most of the branches. |
| Columns for attestations, windows and aliases | Not reserved. A row has 16 columns, of which a transfer uses 7. | Reserving them now. The layout of code 100 is released, so they need a new code anyway, which level 5 can still add. |
| Apply | The step engine, on views and reused step messages | A second engine for plain transfers |

## Measurements

The rows' own gain is **5 to 9%**, far from the tenfold of the standalone program. These are alternating runs of `peak` at 350,000/s on a 32-core host of their own, with 8 M accounts, no ahead-of-time cache, 30 s of warm-up and 12 s of load. None had a violation.

| | `f38d1795`, before | `345d766c` |
|---|---|---|
| us, with the generator and the proxy | 78.2, 77.8, 72.9 | 71.0, 69.5, 77.4 |
| Steal, cores | 0.5, 0.3, 0 | 0.1, 0, 0.9 |
| Misses | 69,366, 137,604, 0 | 0, 0, 262,537 |
| Without steal: p50 / p99, ms | 418 / 762 | 392 / 596 |
| Without steal: us of the workers and consensus; of the API | 46.7; 8.8 | 44.0; 9.7 |
| Allocated by the workers and consensus, B | 16,600 | 13,300 |

`DataPathBenchmark` runs the production workers of 5 x 2 nodes on one thread, with real history files and without sockets, consensus or the API. It had 10 shards, 2 M accounts, and 80 sagas per shard and cycle.
The host was loaded by other work, so differences below 15% are noise. Allocation is exact.

| Commit | us | Allocated, B |
|---|---|---|
| `345d766c`, rows | 26 to 29 | 10,400 |
| `fdcb9bfd`, which also reuses the step messages, hashes keys without a copy and looks up the payer once per command | 24 to 29 | 6,900 |

After the first, apply took 20.2 us, reads 3.6, and routing, the owner and frames together 2.9. A profile of a real cluster of 0.4.0 on the same loaded host had 36, 5.4 and 8.9, but it includes cold caches, and so overstates the gain.

On a real cluster, the rows have not been measured by themselves. [Together with the channels and the ordered cycle](time-table.md#96ecb0cd-rows-channels-and-the-ordered-cycle), a saga at 280,000/s allocates 12,200 B instead of 19,000,
and takes 87 us, as in 0.4.0.

## Wrong guesses

- **That objects between the layers were most of the cost.** The API gained nothing: its time goes to sockets, parsing and writing JSON, which did not change. Nor did the three commands per transfer, or the fixed costs of entries and frames.
- **That allocation was the cost of apply.** A third less of it gained nothing measurable. Apply seems to wait for memory: merely touching the accounts takes 2.1 us, and the profile's other peaks
  are the first accesses to the saga row and the key indexes when the reply arrives. The host has no performance counters to confirm it. Only a transfer that ends in its first entry avoids those accesses, so the next step is two commits.
- **That recent transfers should stay rows for reads.** Finding one in the sealed history costs 1.6 us. A ring of rows would save about half of that, but be written on five replicas for a read on one. Not built.
- **That the node's inlining flags matter here.** One run with the JVM's defaults had 23 to 25 us and 9,400 B, against 26 to 29 us and 10,400 B.

## One route for all requests

At first, a rare operation, a retry and a failover travelled as objects, with a message type, a branch in the router and an executor of their own. They now take the rows' route: the router keeps a copy
of the row for further attempts, and `Call` has only the messages that are no requests. Its own cost was not measured. Reads without a barrier, such as [a payee's lookup](two-commits.md),
now wait for the end of the cycle and execute as a batch. Before that, their cache misses took 0.6 us in a profile; the gain was not measured separately.

## What is left

| Layer | Still per request |
|---|---|
| Apply | About ten small objects per command |
| API | The key's text while it is parsed, and a view per result |
| Log and frames | A new array for each entry and frame, which is per batch |
