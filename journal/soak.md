# A soak, a restore and faults on busy hosts

A model that had written none of the code ran two clusters of 5 x 3 machines side by side. Each had 4 cores per machine, `wan` delays, 0.1% loss between
all sites, MTU 1500, TLS, 40 M accounts and `peak` at 60,000/s from five generators. [docs/scaling.md](../docs/scaling.md) has the results that are current.

**The hosts were oversubscribed.** The soak's machines averaged 0.3 to 1.0 cores of CPU steal, and single samples of both clusters reached 2.2 and 2.7. The network tunnel
took another core of each machine. Replacing ten machines of the second cluster did not end the steal. No run was discarded for it, and no run without it
exists for comparison, so its share of each miss is unknown.

## Promise check

`verify --cluster --seed 9101 --outage-s 35` recorded beside the load, with groups and both banks' decisions. **The later build** is `480adba5` with the changes of
`5677149b` and `f0730ce1`. The soak and its restore ran on `fb8f269d`.

| Commit | Faults | Record | Result |
|---|---|---|---|
| `fb8f269d` | A site cut off; one paused; two cut off; a total power loss with s2 down; a site and a node wiped | 82,335 requests | P1 to P9 passed. The event checks **failed** for the fault of `verify` below. The rebuild overloaded the cluster, to 10,000/s, so the generators were stopped before their own checks. |
| The later build | A site's power loss; a site cut off; a slow, a lossy and a nearly full node; a total power loss with s2 down | 84,061 requests | **P2 failed** 14 times, and every other check passed. `bench` **failed P2 and P12**, with 28,102 violations in 8.8 M keys, whose 250 messages were all late sagas. The machines averaged 0.3 to 1.7 cores of steal. |

`verify` extends P2's limit by those 35 s, and of P7 checks only the epochs. One generator of the second run was still creating its accounts and holds during the first three faults, so the load
then was 48,000/s plus that. No node exited by itself, but no participant flooded (P10). Only the keys that were retried after the restore cover P11. Not run: loss between two sites, blocked UDP, hung threads, a smaller MTU and the clients' failover.

## Faults found

| Fault | Result |
|---|---|
| A restart read recent keys from the archive | [Fixed](tiered-history.md) in `5677149b`, with a test that failed before. The restart was not timed again. |
| `verify` discarded an event stream that outlasted its 15 s timeout, so after an outage it never caught up | Fixed in `f0730ce1`, with a test that failed before. A stream scans all participants' transfers, so a small bank's backlog is as slow as the whole cluster's. |
| P2 fails after a total power loss with a site down | **Not fixed.** See below. |
| While one node's disk was nearly full, 11 transfers ended as `capacity_exceeded`, which `verify` counts under P2 | **Not fixed.** Probably the fullest replica counted, as it does while another site does not serve. |
| An overload changes owners | **Not fixed**, and not diagnosed |
| A starved node can keep its shards | **Not fixed.** See below. |
| A node that opens its shards for more than a few seconds warns that no UDP datagram reaches its peers | Not fixed. It does not listen yet. |

## Total power loss with s2 down

| Commit | Last node listens, s after the restart | Last interrupted saga ends, s |
|---|---|---|
| `fb8f269d`, the first machines | 13 | 35 |
| `fb8f269d`, three in one run, 130 s apart | 16, 18, not read | 52, 86, 69 |
| The later build | Not read | 82 |

The end is the first second in which one site served all shards and reported no older saga. The third loss came before every node had recovered from the second. In that run,
`bench` counted 113,067 violations in 10.3 M keys and 13.1 M misses. It keeps 50 messages per generator, and all 250 were sagas above P2's 30 s. Its audits balanced.

The slow start is a small part. In the minute after the second restart, owners lost a shard 152 times, 102 of them for lack of a quorum, and nodes lost their majority
53 times. Collections paused for at most 260 ms, so they do not explain it. The probable cause is that cold nodes replay their logs and take the generators' retries on about
two free cores, which delays their heartbeats. A node refuses at its API only until its first shard serves. Refusing until the inherited sagas have ended was not tried.

## A starved node

One node shared its machine with 32 busy loops for 20 s, three times on different machines, on `fb8f269d`. No site had a miss, but **no node was degraded or handed over a shard**.
From the fifth second, the other sites' worst p99 was 2,083, 539 and 851 ms, with 7, 0 and 4 seconds above 700 ms. In the first run a node of another site was unready too, and the
second run's loops had no visible effect. Why the [rule](starved-node.md) did not apply was not diagnosed. It needs a continuous lag of 200 ms, and peers that have kept up for 10 s.

## Review

The commits `89e77dd5`, `659e9e7e`, `13d8a262`, `164236be`, `5ff5c81e`, `d962d792` and the consensus part of `373df12d` were read. None changes which entries commit or which quorum
suffices. The shorter wait for an absent site only starts a generation more often. The batched key check still reserves each key in log order, and runs before a fence is logged.

| Changed test | As strict as before? |
|---|---|
| `FailoverTest` | Yes. A paused node must now hand over sooner, and a new test keeps the old bounds for one lagging group. |
| `GenerationTest` | Yes. The wait fell to the new 2 s, and two new tests keep 9 s for a site that is starting. |
| `RecoveryScenarioTest` | Yes. Its window went from 10 to 30 s to the narrower 2 to 5 s. |
