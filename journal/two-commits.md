# Two commits instead of three

"us" is CPU time per saga of `peak`, summed over all five replicas. [Barriers](credit-barriers.md), [disclosure](disclosure.md) and [the checks](credit-checks.md) have files of their own.

## The problem

A transfer committed its hold, then its credit, and then its settlement. On the `wan` profile the network alone takes 250 / 350 ms for that (p50 / p99), so a p99 of 500 ms left 150 ms for batching. The third commit also
needed a saga row, a timer, two index entries and a reply, and [the profile of apply](data-path-rows.md#wrong-guesses) showed their cache misses.

## The options

The latencies are those of a model of the network alone. An earlier model check of the chosen design, which omits recoveries, groups and cuts, found no violation in 4.9 M states, and one whenever any of its 16 rules was removed.

| Option | p50 / p99, ms | Verdict |
|---|---|---|
| Answer before the settlement commits | 170 / 270 | Saves no work |
| **The payee's shard attests beforehand; answer after both commits** | **170 / 270** | Chosen. Two commands and one message instead of three and two. |
| Answer after the payer's commit alone | 110 / 170 | Every confirmed read would need every shard, so one takeover would stall all reads |
| The same with a logged intent on the payee's shard | 110 / 170 | A third command, and a payee's entries could differ from the order of the responses |
| Speculative execution | 140 / 240 | Needs undo, and one lost tail cascades |
| One merged log | 80 / 100 | A dead site stops all execution |

## Choices within it

| Question | Choice | Rejected |
|---|---|---|
| A path of its own in the engine | None. `credit` ends at once if the attestation is valid, and a saga that never waits is never stored. | A function for plain transfers, which would repeat every rule |
| Who knows that the payee's bank must be asked | The payer's shard, from its own settings | A flag in the attestation. Each change of the settings would then have to invalidate all attestations. |
| What a waiting saga keeps | One bit. The shard remembers its last saga sequence at each barrier, which tells whether one came since. | The generation and the barrier number, for which the saga's row has no room without a migration of every checkpoint |
| A hold's capture | Uses that bit | A fresh attestation. The request names only the hold, so it would take two lookups. After a barrier in its bucket, a capture takes three commits. |
| The log's layout | A second row type, with four more columns | Widening type 100, whose bytes the audit log stores |
| Who looks up the payee | The worker | The API thread, as in `cef88dcf`. That added two thread switches, of 2 to 4 ms each, and two rows per transfer in the queues between them. |
| A lookup that fails | The transfer goes on without an attestation | Failover, which can take 4 s before the write has even started |
| A cache of attestations | None | It cannot hit among 40 M evenly used payees, and a hot payee's lookup is cheap already |

The lookup has no timeout of its own. One that is short enough to help would also expire during an overload, and the third commits would then add to that overload.
So a dead node delays the transfers to its shards' payees, from its own site, until its link is declared dead after 0.8 s.

## The hold entry

A payer's statement shows a hold and a settlement. When one command does both, the hold's row repeats what the transfer and the settle row have, including 8 random bytes of the id. It is now omitted, and readers
derive it. An entry needs an offset for cursors, links and the index, and the derived one uses that of the transfer's record. Putting the settlement into the transfer's row as well would leave two entries with one offset.

## Measurements

These are alternating runs on a 32-core host of their own, with 40 M accounts and no ahead-of-time cache. 600,000/s were offered, for 22 s of warm-up and 10 s, so both versions were saturated and refused some.
None had a violation. Both commits have the barriers and the disclosure, and neither has the derived hold entry.

| | `2fd06b02`, three commits | The same with attestations from the gateway, two |
|---|---|---|
| Finished per second | 324,000; 472,000; 484,000 | 362,000; 543,000; 493,000 |
| us, with the generator and the proxy | 68.4; 62.4; 61.2 | 73.2; 53.7; 60.3 |
| Of those, the workers and the cycle | 54.4; 39.9; 39.8 | 45.5; 31.8; 36.2 |
| Steal, cores | 2.7; 0; 0 | 2.0; 0; 0 |
| Retained per transfer and replica, B | 85 | 80 |

In the two pairs without steal, two commits' own gain is **2 and 15% of the rate**, and 9 and 20% of the workers' time. [The time table](time-table.md) has the later runs.

## Wrong guesses

- **That the CPU time would halve**, as it does in a model of the engine alone. The lookup costs about 2 us, and most of apply remained: the history rows, the first access to each account, and the checks.
- **That a shard at level 4 could receive a barrier and lose it in a checkpoint.** An owner activates level 5 before it logs any message.
- **That a valid attestation implies known settings.** The payer's shard can lag behind the creation of the payee's bank, and would then have paid it without asking. A reader found that before it was switched on.
