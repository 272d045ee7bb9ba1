# K14: Shards move to replicas that are still replaying

Admitted in [long-cycles.md](../long-cycles.md): after a total power loss with one site away, one run ended its last saga after 55 s.

## Cause

A degraded leader that found no healthy successor resigned after 2 s if three peers would keep the group. Replicas that all replay are `slow`, not `lagging`, because no current majority exists, so they counted. One of them won the election and served nothing until its replay ended.

The reverse was a needless wait too. A leader that was replaying kept its group although a follower had finished, unless that follower had a lower rank or a majority was current.

## Fix

- A leader that serves does not resign while every possible successor is `slow` and was never seen healthy since this replica started. It still transfers the group to the first healthy one. The rule ends 120 s into the term, because the leader's own links can be why its followers are slow.
- A replica counts as replaying until it has been healthy once. A replaying leader transfers its group to a healthy follower, and a replaying follower campaigns last also after it has had a leader.

No frame changes. The first node to finish its replay can own most shards until the others have caught up.

A third wait showed in the runs below. If the source of its copy was disconnected for a moment, a recovery without one site collected all replies again and jumped the term again; on starved nodes the terms ended up to 400,000 ahead of the clock.
Any peer with an equally long log now replaces the source, as after a complete quorum. The quorum itself is unchanged.

## Measurements

`bench` now reports `resumptions`, with both times. These are single runs of `--workload peak --accounts 100000` with a power-off of all sites and a restart of four, on four cores for the nodes, the proxy and the generator together.
The host's other cores were overloaded.

| Cluster | Restart to majority | Restart to the last interrupted saga | Majority to that saga | Violations |
|---|---|---|---|---|
| 5 nodes, 15 shards, 3,000/s | 41.6 s | 58.3 s | 16.7 s | None |
| 15 nodes, 60 shards, 1,000/s, before the third fix | 72.9 s | Not within the run | Above 30 s | 786 |
| 15 nodes, 60 shards, 3,000/s, before the third fix; the fifth site started after 42 s | 60.3 s | Not within the run | Above 30 s | 1,022 |

The majority counts only once a node's API reports it. In the second run each node had 0.3 cores, its API listened after 32 s, and its links timed out repeatedly. Even a first start without data took 26 s.
All violations of the third run, and 721 of the second, are sagas that exceeded the 30 s. The other 65 are 22 holds that were still crediting at the final lookup, and their 43 accounts, which had changed by the time of the balance check.

## The replay

The test below still needed 54 s, because a replica that catches up gets its entries in a window of a 64th, which protects the requests of other shards. It now gets the
whole window until it or a majority of its group has been current. [restart-time.md](../restart-time.md) has the other changes. No shard serves before its replay ends, so the time still depends on the cores.

## Tests

`ReplayHandoverTest`, `ResumptionTrackerTest` and `GenerationTest.copiesFromAnotherPeerIfTheSourceFailsAfterRebootsWithOneSiteAway`.
`SlowReplayScenarioTest.finishesInterruptedSagasWithTheDefaultCheckpointInterval` failed before that change.
