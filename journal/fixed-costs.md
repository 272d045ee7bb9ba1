# One ordered cycle, from a latency budget

## Problem

At 60,000 transfers/s, one host kept 21 cores busy, although a saga costs a quarter as much [in larger batches](time-table.md). The [earlier policy](shared-cycle.md) had three thread modes, and lengthened
its cycles only when no core was left. The target was 6 cores, with a p50 and a p99 within 5% of the 285 and 395 ms of 0.4.0, so at most 299 and 415 ms.

**The result is 10 cores, with a p50 of 299 to 300 ms and a p99 of 410 ms, so the target for the cores is missed.**

## Design

[Architecture](../docs/internals/architecture.md#threads) lists the steps. Reading, consensus, the workers and writing are in one order, so a hop waits for one cycle, and a node makes one write per peer and one sync per cycle.

| Topic | Choice | Rejected |
|---|---|---|
| Threads | One cycle thread, which runs short workers itself and wakes the threads of the others | A cycle thread per worker that each serve the sockets, which multiplies the writes and syncs by the workers |
| A long apply | The thread of that worker is free during an inline run, so it takes over the cycles | A standby thread |
| Interval | `CycleInterval.LATENCY_BUDGET_NANOS` over the six intervals that a transfer waits for. It is shorter while cycles are nearly free, and longer only while threads wait for a core. | Growth with a worker's utilization. A busy worker lengthens its own batches, and by calculation a longer cycle would delay the node's other shards by over 100 ms. |
| Worker count | `init` chooses 2 or 4 from its host's cores per node | A count per node, because frames are addressed to a worker |

`WritePacer` is gone. It [gained only with short cycles](separate-machines.md), and a cycle now bounds the writes. Clusters above 15 nodes, which used it, were not measured again.

## Each change by itself

`peak` at 60,000/s on 5 x 3 nodes with 4 M accounts, on a 32-core host without steal. Cores include the generator and the proxy. One cluster switched its variant every 7 to 10 s; `50c384bb` has those switches.
Each value is one such period.

| Variant | p50 / p99, ms | Cores | The change's own gain |
|---|---|---|---|
| The three modes (`fdcb9bfd`), in a run of its own with 8 M accounts | 282 / 393 | 21.1 | |
| Ordered cycles of 4 ms, every worker on its thread | 298 / 410; 298 / 409 | 12.3; 12.0 | 42% |
| Also short workers inline | 299 / 410; 297 / 408 | 10.8; 10.5 | 12% |
| **Also no wait for the sync** | 300 / 410; 299 / 410 | 10.0; 10.0 | 6% |
| Inline, with the wait, at 5 ms | 305 / 418 | 9.7 | Beyond the budget |
| 8 ms | 330 / 441 | 8.3 | |
| 12 ms | 353 / 466 | 6.9 | |

An earlier series, with threaded workers, doubled the API's poll interval. That saved 4% of the cores and added 4 ms, about the same exchange as a longer cycle, so it stayed.

## Other loads

One run each of `fdcb9bfd` and then `50c384bb`, with the ahead-of-time cache. None had a miss or a violation.

| Load | Before | After |
|---|---|---|
| `peak`, 60,000/s, 12 s after the start | 282 / 393 ms, 21.1 cores | 302 / 414 ms, 12.7 cores |
| The same on 12 cores | 336 / 446 ms, 10.3 cores | 315 / 428 ms, 10.3 cores |
| `peak`, 280,000/s | 344 / 468 ms, 23.3 cores, no steal | **400 / 546 ms**, 23.5 cores, 0.8 of steal |
| `hot-payer`, 150,000/s | 334 / 397 ms, 11.3 cores | 334 / 397 ms, 9.6 cores |
| `storm`: shards owned; sagas finished; slowest transfer | 986; 2,414; 2,122 ms | 829; 2,338; 1,878 ms |
| 50/s without network delay, while the compilers still ran | 19 / 25 ms, 3.8 cores | 18 / 25 ms, 3.1 cores |

The run at 280,000/s was worse. Steal may explain it, but two rules were suspect too: the interval reached 20 ms at a wait of 60%, and workers ran inline for half of any interval, one after the other. A prototype without inline
workers, whose interval reached 20 ms only at 100%, had a p50 of 352 and 362 ms and a p99 of 469 and 485 ms at that rate. The interval now has that slope again, and inline runs end at 2 ms.
With that change (`c6e71ae7`), the [one pair of runs](time-table.md#96ecb0cd-rows-channels-and-the-ordered-cycle) with all nodes and little steal had 352 / 478 ms at 280,000/s, against 364 / 513 ms for 0.4.0, both on 24 cores.
That pair includes all other changes since 0.4.0. **The change has not been measured by itself, or on 12 cores.** At 60,000/s on 32 cores neither rule applies; with 40 M accounts, that pair had 11.0 cores against 21.6.

## Wrong guesses

- **Waiting for the sync**, so that a follower acknowledges in the cycle that reads the entry, was expected to save three intervals per transfer. It saved under 2 ms, probably because most syncs end while the workers run, and
  it cost a wakeup per cycle. `SyncTracker` is in `50c384bb`. A disk whose syncs take 1 to 2 ms might gain from it.
- **A thread per worker** was built first, because it needs no handover of the event loop. Wakeups explain only half of its extra cost. The rest is probably the instruction cache, which each thread has to fill again.
- **Growth from the first wait for a core.** Wakeups alone cause some waiting, and that rule added 6 ms to transfers on a host with 20 idle cores.
- **Entries at every second cycle** were not built. By calculation from the rows at 4 and 8 ms, they save no more per millisecond of latency than a longer cycle.

## What stands in the way of 6 cores

Of the 167 us per saga, the cycle takes 95, the API 23, the WAL 11, the node's other threads about 17, and the generator and the proxy 21. A profile of a third of the cluster, at the same load per node, divided the cycle thread's time thus:

| Part | Share | Largest single items |
|---|---|---|
| The workers | 64% | Apply takes about twice as long per saga as at 280,000/s, in entries of about a dozen commands |
| Consensus | 15% | Timers 3%, the frames' encoding and decoding 2%, publishing statuses 1%, read rounds 1% |
| Sockets | 17% | Writes 5%, heartbeat datagrams 3%, the sessions' acknowledgements 1% |

No item in consensus, the transport or the WAL offered more than about 2% of the host's total, so their code is unchanged, and they remain far above 1.5 us per saga: about 11 us at 280,000/s. An idle node still runs a cycle for
every tick of 10 ms and for every heartbeat. The cost appears to be cold caches in all code, and only longer cycles reduce that: 12 ms gave 6.9 cores for 55 ms more. A transfer of two commits would pay for that.
