# Overload

## First runs

The first run at 600,000/s had 40 M accounts and shared the host with a test suite. Even 220,000/s overloaded it. Goodput fell from
211,000 to 169,000/s, owners changed 34 times without a fault, and the generator fell 36 s behind. A run with 4 M accounts on a
quiet host kept 350,000/s with no change of owner.

## Shedding by destination

A worker refused only requests that entered through its own gateway, although its load comes from all 15. Queues grew to seconds,
collector pauses to 390 ms, and leases lapsed. The nodes of a site now exchange each worker's refused fraction.

These are single runs of `peak --retry-storm 2` on 32-core virtual machines, measured for 8 to 12 s at 600,000/s unless stated.
With retries and polls that is about 3 million operations per second. The same command's first rate, 280,000/s, had a p99 of 520 and
712 ms. ‡ marks a run with steal of 3 cores or more. From the third row on, the generator has 16 participants, and so 16 threads.

| Design | Accounts | Terminal per s | 429 p50 / p99, ms | Send lag p99, ms | Owner changes |
|---|---|---|---|---|---|
| Each worker sheds at its own gateway | 4 M | 267,000 | 220 / 2,522 | 12,429 | 10 |
| By destination, 20 ms target, API delay counted (0686560), no speculative compilation | 4 M | 126,000 | 1,837 / 10,310 | 5,213 | 0 |
| Refusals before parsing, 60 ms target ‡, 560,000/s | 4 M | 170,000 | 104 / 2,006 | 1,651 | 0 |
| Cheaper refusals in the generator, and a cheaper hot path | 40 M | 247,000 | 26 / 1,293 | 65 | 0 |
| Logarithmic controller, 100 ms target, second highest fraction at the gateway | 40 M | 262,000 | 12 / 302 | 28 | 0 |
| **The backlog in the log counts as delay**, 560,000/s | 40 M | 317,000 | 10 / 276 | 17 | 10 |
| **The same at 8f57628** | 40 M | 412,000 | 98 / 1,308 | 1,035 | 0 |
| 40 ms target, API delay counted, overload retained for 8 s (f07512c) ‡ | 40 M | 190,000 | 384 / 7,149 | 8,096 | 0 |
| The same with a 20 ms target ‡ | 40 M | 117,000 | 359 / 3,347 | 4,006 | 0 |

The bold rows are the design up to `a58a9d3`. In both, the following rate of 200,000/s had no refusal, and a site's memory did not grow.

- **Parsing was the cost of a refusal.** The API threads took 6.0 cores before the prefix check and 3.6 after it.
- **Retries multiply a linear controller's gain** by about four, by calculation. In the logarithm of the admitted fraction it is near 1.
- **Catch-up looked like overload.** A rebuild run had 1,617 refusals, until nodes that are not ready were excluded.
- **The lower targets are undecided,** because both runs had heavy steal. They were reverted.

These problems remained:

- The cause of the 10 owner changes in one bold row is unknown. Its longest safepoint was 179 ms, and its logs were not kept.
- Admission oscillated: a site that stopped refusing for 1 s tolerated another 4 s burst. Decisions then took 2 s at the median.
- The generator needs 5 to 6 cores for the retry storm and competes with the nodes, so a 429's latency includes its own delay.
- On `aa40e99`, with a scheduling group per process, the generator fell 12 s behind at 600,000/s and 247,000 sagas/s finished. Its
  first rate, 300,000/s, stayed overloaded from the warm-up on, at 256,000/s.
- A burst delayed an expiry by 4.9 s in the [promise check](promise-check.md).

## A burst broke P2

The reproduction opens 600 holds with staggered deadlines on a `dev up` cluster, and then offers `transfers` at 600,000/s for 10 s without a
ramp. A transfer with the longest timeout leaves 5 s for its expiry. The builds alternated.

| Build | Latest expiry, s | Owner changes | Completed per s | 429 p99, s |
|---|---|---|---|---|
| `a58a9d3` | **9.92**, **6.74**, 3.61 | 10, 10, 10 | 364,000, 376,000, 434,000 | 0.28, 0.36, 0.36 |
| `b8df04d` | 0.32, 0.35, 0.26 | 0, 0, 0 | 388,000, 352,000, 358,000 | 4.3, 4.3, 4.5 |
| Queue limited to four windows once the window is saturated (not committed) | 0.46 | 3 | 301,000 | 4.7 |
| Refusal on arrival (`5651812`), the present rule | 0.47 | 0 | 324,000 | 2.7 |

Nothing had bounded the work admitted during the 4 s of burst tolerance. Three changes were measured together:

- **A window per replica**, sized by the latency of its writes. Queue delay cannot bound a steep burst, because it grows by at most one second per
  second however much work is queued. A limit on a gateway's outstanding requests would count sagas that wait 25 s, and let one stalled shard starve the others.
- **The newest lease.** Renewals reached the worker through its queue, so by reading, half a second of backlog made an owner stop proposing. Its share of the delay was not measured.
- **Hand-over by a lagging owner.** A limit of 500 ms for 2 s moved 13 to 27 shards per overload, so the limit is 2 s for 500 ms.

The cost is that the first refusals of a sudden burst are slow; why they remain so under the present rule is not established. Limiting the queue's length
did not help, and would refuse large batches. One batch of 200,000 transfers from one payer on a cold cluster took 5.2 s instead of 3.8 s, without a refusal.
With 15 nodes on two cores, neither build served batches of 30,000 transfers. From one payer and from many, `a58a9d3` answered 8,780 and 7,523 with 200, and `5651812`
14,931 and 26,829. The rest got 429 or 504.

## One fraction for the cluster

A trace of every worker's delay showed why admission oscillated. A site's load is mostly the other sites' writes, so a slow site refused 95% of its own
clients and stayed 1 s behind, while the others admitted more. Nodes now exchange delays across sites, and each runs the same controller on the same signal.

These are single runs of `peak --retry-storm 2 --participants 16` at 600,000/s.

| Design | Accounts | Terminal per s | 429 p50 / p99, ms | Decision p99, ms | Send lag p99, ms | Owner changes |
|---|---|---|---|---|---|---|
| `a58a9d3`, which has no window | 40 M | 372,000 | 51 / 682 | 5,168 | 3,147 | 0 |
| A controller per worker | 4 M | 364,000 | 83 / 2,411 | 4,931 | 5,501 | 15 |
| The same, nodes at nice 6 | 4 M | 293,000 | 79 / 1,754 | 5,082 | 1,263 | 27 |
| One fraction, 60 ms target | 4 M | 345,000 | 62 / 1,078 | 3,427 | 4,944 | 13 |
| From here on a larger generator heap and the 2 s hand-over limit. 30 ms, nodes at nice 6 | 4 M | 244,000 | 6 / 88 | 1,102 | 8 | 0 |
| 150 s with targets of 30 to 100 ms and nice 0 to 6 in turn | 4 M | 441,000 | 12 / 190 | 2,195 | 50 | 0 |
| 80 ms | 40 M | 383,000 | 62 / 4,339 | Some refused | 7,962 | 14 |
| 50 ms | 40 M | 460,000 | 16 / 149 | 1,510 | 121 | 0 |
| **40 ms, and a brief drain no longer restarts the 4 s** (`8ab82c8`) | 40 M | 376,000 | 19 / 152 | 1,258 | 143 | 0 |

The host's speed varied more between these runs than the target's effect on goodput. A high target keeps the host saturated, and the generator, which gets about
four cores, then falls behind and stays behind. Its collector took two cores until it got more heap. Lowering the nodes' priority was not adopted: it left six
cores idle, and that run also refused requests at 250,000/s.

An independent review of the first version reproduced four defects, all fixed in `44d1630`. Older nodes read the new reports as percentages. The first commit
after an outage counted as apply lag. One worker at 110 ms removed every node's burst tolerance. With slow disks the window shrank to 64 writes per second.

## Open

- The balancer returns shards to a slow node as soon as it has caught up, without a backoff.
- The gateways' integrals drift apart; sites differed by up to eight percentage points after 40 s.
