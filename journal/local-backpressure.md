# Local backpressure

## Problem

The [controller](commit-delay.md) limited all banks by an extreme value: the two slowest workers of the second slowest site. A hundred machines finished 405,000 sagas/s where fifteen had finished 606,000,
and kept refusing after the overload. On fifteen, [the median node used half of its CPU](machines-two-commits.md) during one. Without the controller, windows with a target of 500 ms had allowed a p99 of 10 s.

## Design

The [manual](../docs/internals/admission.md) has the rules. `server.admission`, its load reports and the share in `ParticipantQueue` are deleted.

| Topic | Choice | Rejected, by reasoning |
|---|---|---|
| Where writes wait | At the replica that forwards them, in the sender's site | At the owner: exact fairness between sites, but a refusal costs a round trip, and the forwarded flood still needs a window |
| The third-fastest replica | Lagging replicas report the age of their entries, and each window adds the difference to its own latency | The owner holds its entries: that also delays expiries, credits and decisions |
| Whom a delay limits | Each replica reads the dominant bank from the log, which has all sites' writes | A target that falls with the bank's absolute rate: steal would limit every large bank |
| Cheap refusals | The gateway repeats a queue's refusal for 100 ms | A rate at the gateway: it would start from zero after the first 2 s, in which everything is refused |
| Batches with a length | They stay in the fair queue | Refusing and repeating them: half of the API's CPU time in an overloaded `hot-payer` |
| Decisions | Two thirds for all of them | A flow like any other: beside 1,000 banks, the largest bank's verdicts would get a thousandth |
| Small batches that wait for memory | They may hold half of the share, and leave a reserve for decisions | The earlier limit of 64, which broke a promise of 0.4.0 |

## Results

All are single runs without the ahead-of-time cache. Those that wrote a report had no violation. The first table is from `d0db9a9f` on 5 x 3 nodes of an idle 32-core host, with 2 M accounts and warm-ups of only 6 to 12 s. The controller was not run beside them.

| Load | Result |
|---|---|
| `noisy-neighbor`, 900,000 writes/s beside 60,000/s | No miss. The others' p99 was 594 ms in the first second, and then 374 to 461 ms. The run was stopped during its checks. |
| A flood of holds; of decisions | No miss; p99 398; **845 ms**. The latter had 1,104 and 654 ms in its first seconds, and then 315 to 410 ms. |
| `hot-payer` at 700,000/s | 325,000/s finished |
| `peak` at 400,000, 1,000,000 and 250,000/s | 322,000/s on cold nodes, **with refusals**, and 397,000/s. The generator fell up to 5.8 s behind, and refusals ended as it caught up. |
| `scheme` at 100,000/s | 25,000/s at first and 50,000 to 69,000/s later, without a collapse. The generator fell 18 s behind, and the run was stopped during its checks. |

On one host the generator competes with the nodes, so these runs do not show the goodput at twice the capacity.

| 5 x 1 nodes on ten cores of a busy host | Controller | Now |
|---|---|---|
| The p99 of 30,000/s beside 400,000 writes/s; what the flood was served | 1,298 ms; 58,000/s | 513 ms; 207,000/s, with an earlier target of 10 ms |
| 600 shards at 150,000/s, all of which 60 shards finish | Not run | 97,000 and 106,000/s with two generators; no saga outlived 30 s |

## Wrong guesses

The model is `ClusterModel`: the real windows and queues before one bottleneck of 100,000 writes/s. The runs are single ones on 5 x 1 nodes with 20 shards, which share ten cores of a busy host with the generator.

| Guess | What happened |
|---|---|
| A window can grow by each sample's ratio, and double far below the target. | Samples and credits each lag by a commit. The model overshot to 466 ms and oscillated between 60 and 200 ms. Computing the size from the window that caused the sample gave 108 to 121 ms once, and then 47 ms. |
| That size can be computed from the writes in flight. | If a whole window returns at once, its refill has 1, 2, 3... in flight, which halves it each round. `hot-payer` refused 60,000 of 150,000/s with a p50 of 223 ms. With the window's size instead, it refused none. |
| One target serves both purposes. | At 80 ms, the banks beside a flood had a p99 of 1,350 ms. |
| The fair queue alone keeps light banks fast. | The window opens in bursts, and in the model they waited up to 100 ms for one. With the reserve they wait one cycle. |
| A replica's fastest write has no queueing. | A site that started during an overload got 91% of the model's capacity. The periodic halving lets it measure again. |
| A long queue shows a flood. | So did the backlog of a takeover, and a cold JVM. Only a rise of the offered rate counts now. |
| Every flow that overflows should yield. | A slowly rising flood then cut a steady bank to 41% on average. Only a surge lowers the weight now. |
| Smaller windows always relieve a worker. | With 600 shards the number of entries is the load. One run fell to 4,300/s with 237 changes of owner. With windows of at least 7 to 12 and entries spaced by the delay, the next finished 106,000/s with none. The two changes were not measured apart, and the host was busier in the first run. |
| A stream that carries a payroll has most of the log. | Verdicts are writes too, and 1,652 of 20,000 lines were refused. The cluster's own writes no longer count. |

## What it costs

`OverloadModelTest` has the controller's tests. Its model has real windows, which the former one only assumed, and twice the capacity. These bounds are weaker, and `OverloadBoundsTest` keeps the former ones ([F660](bugs/F660-overload-bounds-of-0.4.0.md)):

| Behavior in the model | Controller | Now |
|---|---|---|
| First 429 at twice the capacity; at 1.25 times | 1 s; 10 s | 3 s; 20 s |
| Goodput while every commit is 300 ms late for a third of the time | 90% | 75% |
| Equal shares of banks at different sites, as a part of the capacity | Within 2.5 to 5% | Within 10%. For a site that starts during the overload, within 17% after up to 30 s; it varied from 0 to 13% between builds. |
| A cold cluster at half of its final capacity has no refusal if it starts at | 1/12 of that | 1/6 |
| The delay of a general overload stays below 150 ms at a capacity of | 8,000/s | 48,000/s, or 160 ms with hundreds of banks. It is about 60 ms plus 480 writes per worker. |
| A newcomer beside a heavier steady bank | Gets its share | [F540](bugs/F540-overloaded-bank-keeps-small-share.md) |

A flood of entry pages is still queued instead of refused, without slowing the others. A baseline rises by 0.1 ms per second during an overload, and no run lasted long enough to show whether the halving bounds that.

The tests of the reports, of the ignored site and of the links' delay have no successor in the model, because a window sees only its own quorum. `ApplyLagExchangeTest` and the simulator's scenarios cover that.
