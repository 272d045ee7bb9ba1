# Holding a settlement until its credit has committed

## The problem

With two commits, the payer's shard writes `completed` before the payee's shard has the credit. A client that saw the settlement in any form could then read the payee, confirmed, without that credit, which breaks P6.
A model of the protocol fails if the response, a read of the transfer or a read of the payer ignores the credit. The product has about twenty such routes, and the check runs for each transfer on five replicas.

## The design

Every reply and endpoint call of a replica passes `DisclosureGate`. It knows nothing of money: the state machine marks a message as irrevocable, and `SettlementDisclosure` says which of those an output implies.

| Question | Choice | Rejected, and not built |
|---|---|---|
| Where to check | On the finished response. An unknown type waits for all credits of its shard. | In each handler, which a new route could omit. By the request's type, which does not name the accounts of a list, or the transfer of a key. |
| How a replica learns of the commit | From the positions that the payee shard's replica in its site already reports | The acknowledgement that the owner logs, which adds up to 500 ms and a commit. It remains the fallback. |
| What is recorded | Six numbers per credit in one array. Hash chains are built only when a read needs them. | A column in the account row, which would be replicated, and has room for one destination only. Parsing the outbox for each read. |
| How held rows are released | A scan of two numbers per row, in each cycle that brought a position | A list per destination, which needs sorted insertion for reads and two more numbers per pair of shards |
| A resumed channel, which renumbers or discards messages | Each wait on it also needs the last sequence of the entry that resumed it. That entry repeats the lost credits. | A generation in each waiter |
| After a restart or a snapshot | The index is rebuilt from the outboxes. Those credits count as older than the whole history. | Treating every message in an outbox as a credit of all accounts. While one shard is down, that replica could answer nothing. |
| Events | A page ends before the first uncommitted credit | Holding the page, which fails a stream when a takeover outlasts the read |
| `wait=accepted` and verdicts | The write's own response shows `crediting`, so it still comes after one commit | Holding it. That was built first, and broke the documented meaning of `wait=accepted`. |
| A read while the payee's shard is down | 503 after 5 s | Showing `crediting`. Another site may have answered `completed` already. |
| Cuts | An audit, and a read of both accounts, add the credit in transit. All other parts only wait in the gate. | Copying the credits for positions too, which count a payment on its payer's shard anyway |

Three things do not wait, because they name no transfer: the amount of a fee sweep, the metrics, and a position in the event stream.

## Measurements

Each row is one run of `peak` at 100,000/s, with five nodes, 10 shards and 2 M accounts on 12 cores of a shared host, and had no violation. "us" is CPU time per saga on all nodes, from a profile. Other changes
came between the runs, so only the columns of the gate and the reads belong to this work. The gate's column includes 0.8 to 1.5 us for delivering the responses, which any design needs.

| State | Payers | Transfer p50 / p99, ms | Read p50 / p99, ms | Gate, us | Confirmed reads, us | Read threads, us |
|---|---|---|---|---|---|---|
| The first version, with 1.1 cores of steal | Uniform | 224 to 244 / 322 to 346 in three sampled seconds | | 1.9 | 3.3 | 1.2 |
| Recent blocks stay open; chains by transfer | Uniform | 221 / 322 | 112 / 209 | 2.6 | 2.8 | 1.1 |
| The same | Zipf 1.5 | 220 / 319 | 142 / 260 | 6.5 | | 0.8 |
| One array of conditions (`9965d5e3`); recent retries need no read thread | Zipf 1.5 | 214 / 312 | 139 / 254 | 3.4 | | 0.3 |

`DataPathBenchmark` ran `9965d5e3` and two variants of it in turn, on the same host. There was time for only two runs of each variant, so the times are indications. Allocation is exact.

| | us | Allocated, B |
|---|---|---|
| `9965d5e3` | 19.5, 20.3, 19.5 | 4,020 |
| Without the gate's index, which is unsafe | 19.1, 17.5 | 4,040 |
| Without the open blocks (`4f1c62d0` reverted) | 22.8, 20.1 | 6,300 |

## Confirmed reads miss their budget

They take 2.8 us per saga against 0.7. Half of them find a transfer by its key, which takes 1.5 us per saga: 0.4 to decode one row of a block, column after column, 0.4 to find the block and the row, 0.3 in the
table of recent keys, and 0.2 among the sagas in flight. Passing the response to the gateway takes 0.25, the gate 0.2 and the account 0.4. These seem to be cache misses, but the host has no performance counters.

A cache of response rows on the replica that answered would avoid most of the first part, but only for a read at the site of the write. It was not built. A transfer that has left the memory is still answered as an
object, which costs under 0.1 us per saga.

## What the tests catch

`DisclosureScenarioTest` fails for each of 16 removals, tried one at a time: the index; the rules for transfers, account rows, account objects, entries, exports and unknown responses; the check of a new and of an inherited notice; the
rebuild; the resumption; both parts of cuts; the end of an event page; the local positions; and the positions of another site.

## Wrong guesses

- **That a wiped replica installs a snapshot.** It replayed the short log, so the first test of the rebuild passed without the rebuild. Only the removal showed that.
- **That one chain per payer suffices.** Each read of a busy payer, or of one of its transfers, walked all of its credits in transit, which is quadratic in its rate. Transfers now have their own chains, and a read of the
  payer unlinks each credit that a newer one to the same shard implies.
- **That results which wait for several shards are rare.** With skewed payers they are most reads of accounts, and visiting their objects in each cycle took 3 us per saga. All conditions are now in arrays, and a scan
  asks about each destination only until it finds an uncommitted message.
- **That a response which waits for several shards could become an object.** The benchmark's second payment of one payer already caused that. It stays a row.
- **That touching a section's bytes first would speed up decoding one row of it.** The profile moved from 1.3% to 1.1%, which is noise. It was not committed.
