# One health state per replica

## Problem

A dead site cost no request, but a half-working one cost many. A worker that hung on a blocked log kept its shards, because the consensus
thread renewed their leases. A hung disk showed nowhere. `cluster status` exited with 0 while two sites were cut off. Serving, leadership and
readiness each had a measure of lag of their own, and admission followed the worst link.

## Decision

`Health` is one state per replica and the table of its actions. `ReplicaMonitor` computes it, peers learn it with the replica's summary, and
`Watchdog` adds what consensus cannot observe: stalled threads, an idle disk that no longer syncs, a full disk and a blocked log. Status, drains,
serving, elections and transfers read that state.

| Question | Options | Chosen because |
|---|---|---|
| Detecting a hung worker | The age of a query to it; **a cycle counter** | In an overload every worker's queue is long, and all nodes would count as stalled. |
| A blocked log | Stop serving; **hand over shards and keep serving** | One collector can block the logs of all sites. |
| When a replica stops appending | At its reserve; **when three quarters of it are used** | All five disks fill together, and decisions and expiries must still commit at the reserve. |
| File descriptors | A second connection limit; **charge a connection more memory** | The budget already shares among participants and evicts the oldest anonymous connection. A limit would let idle connections lock out the operator. |

These were chosen by reasoning; only the chosen ones were built.

## Count

Classes in `core`, `server` and `placement` that judge a node, link, thread or disk as slow, or pace a lagging peer, and their named numeric constants.
Admission, flow control and the transport are not included.

| | `e83cf72` | `714500e5` |
|---|---|---|
| In both | `ConsensusLink`, `DegradationDetector`, `FailureDetector`, `FollowerProgress`, `InstallationPacer`, `Leadership`, `LeadershipBalancer`, `LinkMonitor`, `PeerLink`, `Readiness`, `ResendGuard`, `Router`, `StallTimer`, `WalAppender` | The same 14 |
| Others | `EntryDelivery`, `FramePacer`, `ServingPolicy`, `ShardAvailability` | `LinkPacer`, `ReplicaMonitor`, `Watchdog` |
| Classes | 18 | 17 |
| Constants | 54 | 45 |

The first version had 22. `LinkPacer` then replaced three classes, and `Watchdog` absorbed the disk probe. The other two reductions only moved
thresholds: `EntryDelivery` and `ShardProber` still exist, but measure for `ReplicaMonitor` and `Readiness`. The transport has gained `BulkPacer`.

## What failed

- **Entry age as a lag of the leader.** With all links at a quarter of the load, entries arrive in bursts. Three replicas looked current between
  two bursts, the leader counted as lagging, and its handover took 2.7 s on the full links. Confirming the peers' state for 600 ms did not
  help. Now a leader ignores entry age, and a peer counts as current only below half of the limit.
- **The first full `verify` run broke P12** in 9 of 39,717 requests, all with 504. Any lost or 250 ms late frame to an owner interrupted every forwarded
  write, and a repeated write whose result is an error has an unknown outcome. A frame now counts as lost after 800 ms, and a
  [fence](site-faults.md#a-lost-forwarded-write) then shows which writes to send again.

## Re-replication

With one site away, a second site was rebooted 0 to 500 ms after a replica was replaced. All ten timings blocked the shard. Two changes fix five of them:

- The replaced node keeps its replica, and a blocked replacement gives the vote back (0 to 100 ms).
- A recovery that has had a complete quorum continues from any peer whose log is long enough (400 ms and later, which covers the whole copy).

From 150 to 350 ms, some peers have stored the new incarnation and no quorum has replied. The old replica is then superseded, and the shard still
waits for the absent site. Counting it again needs a durable proof that the replacement will never vote.

[site-faults.md](site-faults.md) has the runs on separate machines.
