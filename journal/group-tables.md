# The cost of a group's leg

A leg cost the CPU time of 10 plain transfers, and the target is 3. **A leg of a 100-leg split now costs about 2, and a leg of a 2-leg split about 6, which misses the target.**

## The problem

In a CPU profile of one node, `GroupTable`, `AccountGroupIndex`, `OpenGroup` and `Branch` took 39% with 2 legs and 41% with 100, with the collections that they call.
Every step of a leg searched and copied a persistent tree of branches and one of sides. The index of accounts was a tree of trees with boxed keys. After each of a
group's 200 reports, its coordinator searched a tree for every leg.

## The design (e915949e)

| State | Before | Now |
|---|---|---|
| Branches | `TreePMap` | `BranchMap`: 128 primitive hash tables, each copied on its first write after a capture. A snapshot sorts the branches on its own thread. |
| Groups of an account | Two `TreeMap`s of `TreeSet`s | One hash entry with two doubly linked lists. A commit moves nodes without a lookup of the account. |
| Sides and leg statuses | `TreePMap` | Immutable arrays, with the counts that each step checks |
| Open groups | `TreeMap` | A hash table. A tree keeps their order, and changes only at a start or an end. |
| Legs of each new branch | One scan of all legs per shard | One scan for all remote shards |

Snapshots and multi-account reads still capture all branches in constant time. The writes after a capture copy each segment at most once; that cost was not measured with many open branches.
Messages and snapshots keep their bytes and order: 24 simulator seeds gave the same digest before and after.

## Measurements

Three runs of each version, alternately, on a shared 32-core host with a load average of 20 to 110. The changes in the table above were measured only together.

Five nodes on 12 cores, with 200,000 accounts and uniformly random splits, for 3 to 5 s per load. The figures are the cores of all nodes, without the compiler.

| Load | Before | After | Leg in plain transfers, before | After |
|---|---|---|---|---|
| 2,000 transfers/s | 1.90, 1.91, 1.61 | 2.07, 1.61, 1.88 | | |
| 60,000 transfers/s | 3.42, 3.82, 3.89 | 3.97, 3.88, 3.97 | | |
| 6,000 splits/s of 2 legs | 5.67, 6.35, 7.11 | 4.73, 4.53, 4.45 | 10.8 (8.2) | 6.4 (5.8) |
| 200 splits/s of 100 legs | 5.19, 5.19, 4.81 | 3.21, 3.08, 3.45 | 4.8 (4.0) | 1.9 (2.5) |

The ratios use medians, and subtract the first row as a fixed cost. Those in parentheses subtract nothing. An earlier pair of runs, at 10,000 and 300 splits/s and a load average of 150 to 200, overloaded both
versions. The new one completed fewer splits there (1,154 and 152/s against 6,231 and 211/s) on fewer cores, and its plain transfers also had three times the latency. That pair was not repeated at those rates.

`ApplyBenchmark`, reduced to 1,000,000 accounts and 150 rounds, with G1 and the thread's CPU time. A plain transfer without an attestation took 1.6 to 2.0 µs in both versions once it was compiled.

| µs per leg | Before | After |
|---|---|---|
| 2 legs | 27.4, 30.4, 29.5 | 12.8, 13.5, 12.8 |
| 100 legs | 15.9, 17.0, 16.3 | 7.3, 7.9, 7.5 |

## What failed

The guess was that the rest is cache misses which a prefetch can overlap. Each variant had one to three runs with 2 legs. These are the ranges of their rounds, against 11.7 to 14.9 µs without them.

| Variant | µs per leg | Commit |
|---|---|---|
| Bit masks that locate a side without a search | 12.8 to 15.5 | e0b23cbc |
| Those, and a prefetch of groups and branches | 12.2 to 13.9 | e0b23cbc |
| A prefetch that also covers the index and the replies to legs | 11.4 to 14.6 | "Try a prefetch of all group state" |
| That, with 16 segments instead of 128 | 12.6 to 13.2 | The same, with another `SEGMENT_COUNT` |

The full prefetch took 14% of apply itself. A gain below 10% would not show in this noise.

## What stands in the way

The profile is now flat: the largest group class takes 5% of a node. A leg of a small split needs seven messages between shards (open, report, two requests, their replies and close), where a plain
transfer needs one. It allocates 8 kB in apply, of which 1.2 kB is from decoding its details, mostly to find its group. A ratio of 3 probably needs fewer messages, for example an `OpenBranch` whose report also resolves
the payees, and rows instead of objects. The first is a change of the protocol, and needs a feature level.
