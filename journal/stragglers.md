# Routing around slow machines

## Problem

On shared machines, a fifth have CPU steal at any time. A node handed its shards over only at 200 ms of lag, and never in a saturated cluster, and a transfer meets five or six machines.
`dev fault throttle=60` reproduces that on one host: it stops a node for 20 to 60 ms, and lets it run for 13 to 40.

The large runs are `peak` at 240,000/s on 5 x 4 nodes, 60 shards and 2 M accounts, on a quiet 32-core host. Each is one cluster, with 12 s per column and no violation. "Spread" throttles s2n1, s5n1, s3n3 and s4n4.
"One group" throttles s1n4, s2n4, s4n4 and s5n4, which are four of the five replicas of 15 shards. The second build has an hour of other changes too.

| p50, p99 in ms; no miss in any | Undisturbed | Spread | One group |
|---|---|---|---|
| `bf62a1bc`, before | 246, 361 | 298, 502 | 297, 596 |
| `cf79aced` | 244, 367 | 268, 405 | 258, 416 |
| `cf79aced`, 40 s per column, with the ahead-of-time cache | 242, 340 | | 261, 406 |

The aim was 1.2 times the undisturbed p99. The last row has 1.195.

| Where the slow transfers waited, p99 in ms | Undisturbed | Spread, before | Spread, after |
|---|---|---|---|
| For the owner's next entry | 15 | 65 | 14 |
| Commit, at the owner | 124 | 157 | 153 |
| One hop within a site | 10 | 34 | 32 |
| A whole confirmed read | | 295 | 248 |

What remains are the quorums that lack a near fast replica, and the lookups at the slow nodes.

## Options

A Monte Carlo model of the path, with the `wan` delays and no CPU costs, came first. Its undisturbed p99 was 325 ms.

| Model, p99 in ms, cumulative | Three spread placements | One group |
|---|---|---|
| No avoidance | 388 to 393 | 408 |
| Clients avoid slow gateways | 374 to 379 | 399 |
| At most two owners per group hand over | 359 to 370 | 382 to 399 |
| Relayed messages and positions | 355 to 363 | 387 |
| Writes at the next site | 355 to 364 | 388 |
| Lookups at the next site | 388 to 418 | 417 |
| The same without remote lookups, if all slow owners hand over | 357 to 365 | 348 |

Real nodes then switched between three rules within one run of 5 x 2 nodes at 120,000/s. The figures are the medians of the seconds' p99, per 10 s, against 348 ms undisturbed.

| What bypasses a straggler | Two throttled | Four of one group |
|---|---|---|
| Nothing; `f9bc4aaf` | 445, 428 | 496, 523 |
| **Writes and confirmed reads** | 387, 389 | 484, 473 |
| Lookups too | 418 | 514 |

- **A remote lookup is worse than a pause of 60 ms,** because it always costs a round trip. Lookups bypass a node only when its delay exceeds two round trips.
- **The model was wrong about writes.** A loaded node needs several bursts to catch up, and taking its requests away shortens them.
- **A limit of two slow replicas per group fits only worker lag,** which a handover can cause. Pauses move shards from up to four nodes, and the backoff ends if that overloads the fifth.
- **Peaks, not means.** A throttled node's mean wait is 13 ms, but its peak per 250 ms is about 50, against 3 to 15 on other nodes.
- **A node compares its typical delay with its peers' worst recent one.** With that, random pauses of all nodes made no straggler in 160 simulated runs.

On real nodes, the handover and the choice of gateway were not measured separately.

## On machines

With `scheme` on 5 x 10 machines, six of the eight with the most steal became stragglers, and three with hardly any.

With `peak` on 5 x 20 machines, the first version, which confirmed after 2 s, changed 396 owners in 170 s. It flagged 74 of the 100 nodes, and 58 of 157 times one with less than 0.3 cores of steal. The typical episode ended with the shortest backoff, and
in 131 of 187 log lines the peers had over 15 ms of delay themselves. A handover stops its shard for about 300 ms, and raised that second's p99 to 830 to 1,120 ms in the large runs, so reacting to a brief excursion is a loss.
A delay below 200 ms now has to last 5 s, or 11 s if it is worker lag and the peers have 20 ms. That change came after all runs above, and has only simulated tests.

## Not built

- **Moving a slow node's replicas to its neighbors.** A copy before the switch needs a non-voting replica, and the way back needs a second copy. Steal moves on within tens of seconds.
- **One status per peer for all of liveness.** Only the routers' view became one value, `WorkerCondition`.
- **A delay of the host's network** below 150 ms is not measured, although steal also slows a tunnel process.
- **A shorter handover,** with votes that the old leader requests, would save at most a round trip of the 300 ms.
