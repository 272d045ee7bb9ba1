# K20: One fault fails requests elsewhere on machines with CPU steal

Seen in [the promise check](../promise-check.md) and [the soak runs](../soak.md), at 60,000 transfers/s. Everything that the simulator shows is fixed. Machines that lack the CPU time for the load still refuse its excess.

## What the simulator shows

All nodes pause at random as in [K29](K29-owners-change-without-a-fault.md), and one site is cut off for 10 s. With pauses below 400 ms, all 1,500 transfers at the other sites complete. With pauses
below 500 ms, 34 of them got 503 or 504 in one run, and none without the cut. Other limits near 500 ms failed none, and pauses of up to 600 ms failed some without any cut.

## Cause

With one site cut off, a node has a quorum only while it hears two of the other three. A pause and a heartbeat interval can add up to the 500 ms after which a peer counts as failed, so nodes lose their
quorum for moments. `Router` answered at once in that state: 503 for a new call, and 504 for one that an earlier attempt may have applied. Twenty rounds had 12 of the first and 113 of the second.

## Fix

A call waits until the worker has had no quorum for 1 s. It is not sent meanwhile, so a later 503 still means that it had no effect. A node that has never had a quorum refuses at once. The same twenty rounds then had no failure.

The cost is that a site that is really cut off refuses 1 s later: after 1.5 s in one run of `bench`, where P7 allows 3 s.

## On real processes

Five nodes with 20 shards, TLS and `dev fault loss=0.1` on every link shared four cores with `bench --workload peak`. The nodes of s1, s3 and s5 were stopped and continued by signals, for times within 50% of the given means.
In the runs with faults, s2 was paused for 17 s, and later s4 was cut off for 15 s. Each cell is one run, and none had a violation.

| Running / stopped, ms | Rate | Misses without the faults | Misses with them |
|---|---|---|---|
| 30/10, 20/20, 20/30 | 3,000/s | 0 | 0, twice. The slowest transfers took 2.2 and 2.8 s, and 2.6 s without the faults. |
| 20/30, 40/120, 100/280, before the second fix of [K23](K23-starved-node-keeps-shards.md) | 4,000/s | 0, but the three starved nodes answered 13,000 attempts with 503 or 504. Builds took part of the cores. | 0 |
| The same, after that fix | 3,000/s | 5,199 | 60,828 |

In the first row's last run, the metrics of s1, s3 and s5 had no 429, 503 or 504 during the load.

## Three starved nodes

In the last row, the 429s continued between the faults too. With one site away, only one node had enough CPU time, and the starved ones kept their shards or got them back, because most of their peers lagged as well.
That is the remainder of K23. The load was not 60,000/s, and the steal was not real.

The simulator shows the effect if three nodes take turns to run for 20 ms in every 420 ms. None of 1,500 transfers failed without a fault, and 419 got 503 or 504 at the other sites when a healthy site was cut off for 10 s.
Every quorum then needs two of the starved nodes. It had three causes, which [the work on stragglers](../stragglers.md) removed:

1. The starved nodes kept their shards. Pauses now move them from any number of nodes.
2. A pause outlasted the 300 ms of each leadership transfer, and without three healthy peers the leader never resigned. With only the first correction, 87 transfers failed without any cut. A transfer whose target is ready no longer times out.
3. Each pause of 270 ms restarted the timeout after which a voter grants pre-votes, so the dead site's shard had no owner for the whole 14 s, and 212 transfers failed. Only the first pause since the leader's last frame restarts it now.

None fails now, with the test's seed and twelve others. The runs on real processes above were not repeated.

## Tests

`StarvationScenarioTest.failsNoRequestElsewhereWhenASiteIsCutOffWhileAllNodesPause` failed without the fix. `RouterTest` covers the wait and its end.
`failsNoRequestElsewhereWhenASiteIsCutOffWhileThreeOthersLackCpuTime` covers the three starved nodes.
