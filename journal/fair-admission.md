# Fair admission

## Problem

The old controller refused every caller with one probability, so one flooding participant gave the others 45 to 100% 429s. The target is no
miss and a p99 of 550 ms for the others.

## Design

All nodes exchange demands and delays, and compute one max-min fair rate per participant. That controller tolerates a burst for 4 s, so a
second one limits a participant whose surge exceeds all others together.

- Water-filling per node was rejected: a node with only light participants would refuse them.
- Pacing batch lines instead of refusing them was not built.
- The first limiter cut a merely dominant bank in the 100 ms before the real runaway was measured. Its first decrease now waits 200 ms.
- It also overshot to its minimum while the queue drained. It now does not decrease while the delay falls.

## Queue delay was not enough

Single runs of `noisy-neighbor`, 40 M accounts, 20 s, the others at 60,000/s, steal 0.1 or less. The others had no miss.

| Limiter's input | Flood | Others' p50 / p99 / p99.9, ms | Worst second's p99 | Flood served per s |
|---|---|---|---|---|
| Delay | `writes` | 418 / **775** / 880 | 874 | 296,500 of 300,000 |
| Delay | `holds` | 302 / 526 / 628 | 653, the first | 104,300 of 125,000 |
| Delay | `accounts` | 283 / 404 / 453 | 469 | 0 of 200,000 |
| Delay | `entries` | 287 / 414 / 566 | 611, the first | 5,800 of 20,000; the rest timed out |
| **Delay, and utilization up to 0.5** | `writes` | 323 / 475 / 610 | 758; the next is 530 | 182,000 of 300,000 |

With delay alone, 1% of the write flood was refused, while the others' median rose by 135 ms. The explanation that fits is many short waits,
none of which lasts for 200 ms. A worker's utilization rises before any queue lasts, so the limiter now also holds it at 0.5, about where the
batch interval stops growing. The price is 39% of the flood's throughput. Targets of 0.52, 0.6 and 0.7 were tried in runs that
[another fault](carrier-skew.md) spoiled, so 0.5 is the only measured value. The other three floods were not repeated.

The `accounts` flood got 429 from its first request. By calculation that is the capacity limit, because `bench` sizes the heap for its 40 M
accounts; the run therefore says little about admission.

Two changes came from reading the code. The usual rate no longer rises while a participant is refused, since a long flood would become usual
and lose its limit. The operator no longer counts as another participant, since its status polls would make a lone bank a runaway.

## Other workloads, with the utilization limit

| Workload | Accounts | Steal | Result |
|---|---|---|---|
| `hot-payer`, 10 s | 2 M | 0.0 | No refusal; 304 / 432 / 488 ms |
| `hot-payee`, 10 s | 2 M | 7.1 | No refusal in the measured seconds, but **126,024 in the warm-up**, of unknown cause; 374 / 495 / 541 ms |
| `storm`, 15 s | 8 M | 7.0 | No refusal; owned after 0.99 s, finished after 5.5 s, slowest transfer 2.3 s |
| `peak --rate 600000,200000 --participants 16`, 12 s each | 2 M | 0.2 | Goodput 271,000/s, 429 p99 111 ms, no owner change. Refusals ended 8 s into the 12 s warm-up of the second rate, which then had 357 / 496 / 553 ms |

The time to the first 429 and the capacity of that last configuration were not measured.

## Floods of decisions

Decisions bypassed the write window and every limit. In `FairAdmissionTest`, one bank that sent decisions at three times the capacity caused
895,068 refusals of another bank in 120 s. Decisions now have their own queue per participant, and are refused above both the participant's
limit and its usual rate. The other bank then has no refusal. `bench --flood decisions` exists, but has not been run on a real cluster.

## A flood on full links

The runaway limit saw only the workers' delay. It now sees the links' backlog too, which passes its unit test but did not fix the real case:
with 1 Mbit/s links and 3,500 large holds per second from one bank, a quiet bank still had a p50 of 15.6 s and 515 refusals in 559 transfers.
The limit's floor of 1,000 requests per second is about the capacity of such a link, and quorum was lost 2 s after the flood began.

A second attempt used 5 x 1 with 20 shards, links of 8 Mbit/s, and 7,500 transfers/s with 2 KB of metadata beside a quiet bank's 50/s. The minimum write windows alone then hold 77 MB.

| Build | Load average on 18 cores | The quiet bank's p50 during the flood, s | Flood transfers served |
|---|---|---|---|
| Unchanged | About 50 | 63, and 1,187 of its 1,500 failed | 2,345 in 18 s |
| The window shrinks when a link reports a backlog; not kept, because the report came up to 3 s late | About 50 | 33; 28 | 804; 8,684 in 18 s |
| The window counts bytes (kept) | About 150 | 16; a second run did not end within 70 s | 34,949 in 12 s |
| The same, after another flood on the same cluster | About 40 | 3.5, without a failure or a change of owner | 37,499 in 12 s |
| The same, and a link's backlog starts the overload limit even while nodes settle; not kept | About 70 | The run did not end within 50 s | |

Each figure is one run. With 1,000 transfers/s of 1.4 KB at one site on links of 3 Mbit/s, the quiet bank had a p50 of 0.6 s and no failure. The weight also fixes a burst in `BandwidthScenarioTest`.
The general case remains open. On links of 2 Mbit/s, quorums were lost before any backlog was reported, perhaps because an unused congestion window of 512 KiB puts seconds of data before the heartbeats.
