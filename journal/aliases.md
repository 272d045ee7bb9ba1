# Aliases

## The problem

Banks address a payee by IBAN, and a pacs.008 names the payer so too. An alias lives on the shard of its hash, which is neither the payer's nor the payee's. Asking that shard's owner would add a round trip
between sites to every payment. Reading a lagging replica would pay an account that the alias has left.

## Choices

| Question | Choice | Rejected, and not built |
|---|---|---|
| Where an alias is resolved | In the worker that receives the transfer, so the simulator runs that code and every route gets it | In the gateway, which adds a cycle of the API thread per lookup, and a retry loop per route |
| How a move is ordered | Fence, barrier, then apply, as for a closure. It takes effect everywhere at once, and a 503 has no effect. | Apply first, and answer after the barrier. No payment would wait, but a lookup could show the new account while a payment still used the old one. |
| How a payment waits for a fence | A confirmed read that waits 50 ms of log time. That also produces the entry in which an abandoned fence expires. | A refused read, after which the router would skip that replica for everybody |
| An unknown payee | A compensated transfer, as for an unknown account, so its key and its transaction id are used up | 404. A delayed attempt could then pay after the bank had told its customer of the failure. |
| Where the attestations travel | After the row's tail | Columns: two aliases need eight, and a row has five left |
| The hash | HMAC-SHA-256 under `key_hash_seed`, which every backup and every node already has | komihash, as for keys: a collision would misdirect money. A new secret: it would be in the same backups. |
| Slots | Stable, so that a list visits each alias once | `RowMap`, which moves its last row into a gap |
| Phone numbers | Only the length is checked | The assigned ranges, with which a new library could make a stored alias unreachable |
| Domains | Punycode is decoded | Encoding it. The JDK follows IDNA 2003, which gives `straße.de` the alias of `strasse.de`. |

The key has only 64 bits. It hides values from the readers of exports and logs, not from the holder of a backup, and no collision depends on it.

A retry with `payer_alias` finds its original through the claim of its transaction id. That read can reach the disk, so it runs only if the alias is missing or moved within the key period, or after a
duplicate. A row has 11 bits for the day of the move. After a deletion and a creation, a retry leaves a declined duplicate on the new account before it gets its original.

## A flood of moves

The first version put an alias in one of its shard's 64 buckets, like an account (7aca682a). The guess was that moves are too rare to matter, but one bank can send thousands per second. The barrier now lists
them. These are simulated times for 1,000 payments to other aliases, during 1,000 moves/s on ten shards (`AliasScenarioTest`, one seed):

| Barrier | Resolved again | p50 | p99 | Maximum |
|---|---|---|---|---|
| Buckets | 35 | 169 ms | 451 ms | 533 ms |
| A list of the aliases | 0 | 169 ms | 263 ms | 305 ms |

## Cost

All figures are CPU time on a 32-core host at a load average of 35 to 130, so the absolute times are high.

| Measure | Result |
|---|---|
| Normalizing an IBAN; hashing it (three rounds) | 0.45 to 0.51 µs; 0.23 to 0.29 µs |
| Normalizing an e-mail address; a phone number | 0.6 to 0.7 µs; 6 to 7 µs |
| Heap per alias, with 1.7 to 17 million in a shard | 44 to 48 B |
| Snapshot; its restore | 27 B; 0.24 to 0.31 µs |
| `DataPathBenchmark`, all five sites, by id (three rounds of one run) | 25 to 27 µs, 4.0 kB allocated, 41 B of log |
| The same with `payee_alias`, under a profiler | 34 to 36 µs, 10.7 kB, 72 B |
| `scheme --aliases both` at 6,000/s: samples in the code of aliases; of claims | 1.2%; 2.7% of the nodes' |

That benchmark's plain transfer has no tail, so the difference includes decoding and storing one on five replicas. A payment of `scheme` has a tail anyway. The table's cache misses were 3% of that profile.
They are now prefetched, which was not measured by itself.

## Removing each rule

| Removed | Simulator seeds that fail, of 60 | `verify`, 60 s |
|---|---|---|
| The barrier | 58 | 14 violations |
| The check of the barrier number | 58 | |
| The fence | 46 | |
| The check of the generation | 3 | |
| The confirmation of a miss | 29 | |
| Comparing a retry by its hash | 36 | 23 violations |
| The validation of the payer's alias | 48 | |
| Following the claim | 15 | |

The first six ran before the barrier listed its aliases.
