# A node that lacks CPU time

## Problem

In [a scale-out run](scale-out.md) with five workers per node, one machine lost 4 to 5 of its 8 cores to steal, and all sites refused 61 to 67%
for 50 s. Goodput stayed within 3% of one value at three offered rates, which shows a control loop that followed that machine's capacity.

## Causes

1. **A slow owner delays commits in every site.** Admission ignored the slowest site's reports, but not its shards in the other sites' reports. A worker's median
   over its replicas was meant to hide them. With five workers, all shards of a worker prefer the same site, so one worker per site reported the slow owner.
   The geometric mean of 500 ms and an ordinary 20 ms is already the overload target. The age of applied entries leaked with any number of workers, because it was a maximum.
2. **The owner kept its shards.** It yielded only at an apply lag of 2 s, and admission and the write windows held the lag below that by refusing work.
3. **A light load was limited for a delay that it did not cause**, as on a host that other processes saturate. This was the remaining suspect for
   [`verify`'s P12 failure](promise-check.md#check-after-the-changes-to-the-data-path).

The first was found by reading the code, and each was then reproduced by a test of the controller or of consensus. The 5 x 10 run was not repeated.

## Options

| Cause | Option | Verdict |
|---|---|---|
| 1 | Assign shards to workers differently | Rejected: any takeover can put one site's shards on one worker again |
| 1 | Each worker ignores its slowest owner | Rejected: with five workers, no delay would remain |
| 1 | **Each worker reports its delay without each site's shards, and the cluster ignores one site in both roles** | Chosen. In a cluster with one shard, only the workers' queues and the write window remain as limits. |
| 2 | A `slow` replica hands over | Rejected: the write windows hold the lag near 300 ms, below that state's 500 ms, and the shards would return at once |
| 2 | **The node is degraded when its median replica lags 200 ms while its peers keep up** | Chosen. It reuses the threshold, backoff and relays of a slow network. The median keeps a hot shard from moving in circles. |
| 3 | **The minimum rate of the dominance limit applies to every delay of the workers** | Chosen. Full links still limit any rate. |

The first version of the second change compared the lag with twice the peers' median. It cascaded in the backlog after a total power loss: two nodes were degraded, and then
the two that took their shards. An overload on a saturated host also degraded nodes three times, with 20 changes of owner. A lag now counts only while no peer is
degraded, and after the peers have kept up for 10 s.

The rejected options were not built. No class was added, and one constant.

## Runs

5 x 1 nodes with 20 shards and `wan` delays shared a 32-core host with builds. `transfers` sent 100,000/s to s2. For 20 s, s4n1 was confined to two cores
and stopped after every 15 ms, for a time that rose from 7 to 40 ms.

| Build | Workers | Refusals at s2 | Seconds with a p99 above 700 ms | Slowest transfer, s |
|---|---|---|---|---|
| `f51e4855` | 5 | 43,589 | 9 | 5.8 |
| All three changes, first version | 5 | 0 | 2 | 2.2 |
| The final version, at a load average above 100 | 2 | 0 | 0 | 1.2 |

A harsher fault, with one core for 40% of the time, caused no refusal on `f51e4855`: the node lost its leases, as a dead one does.

`verify --seed 7101 --rounds 1` passed with 16 faults, including the clock jump and the returning site of the earlier P12 failure, at a load average near 75.
