# A soak, a restore and faults on busy hosts

A model that had written none of the code ran two clusters of 5 x 3 machines side by side. Each had 4 cores per machine, `wan` delays, 0.1% loss between
all sites, MTU 1500, TLS, 40 M accounts and `peak` at 60,000/s from five generators. [docs/scaling.md](../docs/scaling.md) has the results that are current.

**The hosts were oversubscribed.** The soak's machines averaged 0.3 to 1.0 cores of CPU steal, and single samples of both clusters reached 2.2 and 2.7. The network tunnel
took another core of each machine. Replacing ten machines of the second cluster did not end the steal. No run was discarded for it, and no run without it
exists for comparison, so its share of each miss is unknown.

## 35 minutes

The first cluster ran `peak` at 60,000/s for 35 minutes instead of the target's two hours, with an encrypted S3 archive and 120 s of local history. A node lost power, a site
was cut off, two sites were paused in turn, and the archive was unreachable for 90 s. No key expired, because the shortest `key_hours` is one hour.

| Measure | Target | Result |
|---|---|---|
| Violations | 0 | 0 in the 1.5 M keys that were read back |
| Misses | 0 | 9,697 refusals in 126 M sagas, nearly all outside the faults: **missed** |
| p99 outside the faults | 450 ms | 559 ms in the median second at the worst site: **missed**. The whole run had 762 ms. |
| Heap per node | Flat | About 2.1 GB after mixed collections, from the tenth minute on. 1.5 GB were live at the end. |
| Disk of the fullest node | Flat | 2.0 to 2.3 GB from the twelfth minute on, while the key index still grew |
| Age of the backup | 60 s | At most 22 s, except 106 s in the outage, after which it was current within 15 s |
| Restore from the archive alone | | `restore` took 135 s. The nodes served about 4 minutes after their start. The deep audit balanced, and all 6,291 sampled keys returned their original results. |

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
| P2 fails after a total power loss with a site down | [Fixed](long-cycles.md). The probable cause that is named below was wrong. |
| While one node's disk was nearly full, 11 transfers ended as `capacity_exceeded`, which `verify` counts under P2 | **Not fixed.** Probably the fullest replica counted, as it does while another site does not serve. |
| An overload changes owners | [Fixed](long-cycles.md) |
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

## Two hours

A later run used new machines of the same kind and the nodes of `08c8b287`. Its generators had `81207b89`, without which `bench` reports every expired key as a violation.
[cluster-results.md](cluster-results.md#a-long-run-with-an-archive) has the totals. The tables cover two hours. A fault lasts about 30 s unless stated, and its misses include the following minute.

| Minute | Fault | Misses |
|---|---|---|
| 5 | s2n2 killed | 0 |
| 15 | s3 paused | 0 |
| 25 | s4n2 loses power and its witness | 524,842 |
| 36 | s2 cut off | 0 |
| 45 | The archive paused for 180 s | 18,908 |
| 56 | s1n3 with 200 ms more delay | 0 |
| 65 | s5 loses power and its witnesses | 0. Its nodes were ready after 29, 42 and 150 s, and s5 had 3,548 misses before the last was. |
| 75 | s4n1 with 20% loss | 2 |
| 85 | s3n3 stalls for 2 s in every 8 | 25,797 |
| 95 | s4 cut off, while three other machines had about 2 cores of steal | 198,132 |
| 105 | s1n1 killed | 35,359 |
| 115 | s1 paused, while two other machines had over 2 cores of steal | 326,223 |

Shards changed their owner 1,322 times. No node exited by itself or logged an error. The whole run had a p50 of 355 ms and a p99 of 1,437 ms.

The misses follow the CPU steal. These are the seconds outside the faults, by the steal of the worst machine:

| Steal, cores | Seconds | Median of the worst site's p99, ms | Misses |
|---|---|---|---|
| Below 1 | 130 | 506 | 0 |
| 1 to 1.5 | 920 | 536 | 509 |
| 1.5 to 2 | 1,572 | 663 | 5,546 |
| Above 2 | 3,353 | 1,023 | 212,603 |

The first row misses 450 ms too, for a cause that was not found. In the first half hour the p99 had no period, so the cuts, uploads and audits do not explain it.

### Causes

One node's admission metrics were sampled four times a second from minute 13 on. None of the fixes ran in this cluster.

| Finding | Evidence | Result |
|---|---|---|
| The overload limit started after 0.25 s of delay, at an unchanged load | 82% of the misses came under it, most of them in minutes 25 and 115. 58 of its 61 episodes ended within 10 s. | `9f366c2e` waits up to 10 s while the load has not risen. That is shorter than the episode of minute 25, in which three machines with the same shards had over 2 cores of steal. Halving the admitted rate did not end its delay. |
| A starved node refused its site's payments | 244,639 misses came while the sampled node showed no limit, 89,728 of them at a site with a degraded node. It was cut off in minute 95, so the cause of that fault's misses is unknown. The write window of the slow replica is the cause by elimination, because no metric names the limit behind a 429. | A degraded follower now leaves its excess writes to the next site. A slow node that is not degraded yet still refuses them. |
| Nodes lost their shards without a fault | With `-Xms4g -XX:+AlwaysPreTouch` and a maximum of 8 GiB, 24 remark pauses of 270 to 590 ms in the first 12 minutes each grew the heap. | `MinHeapFreeRatio` was set to 0 in the running nodes at minute 13. The documented options now have equal `-Xms` and `-Xmx`. Omitting `-Xms` was a wrong guess: the heap of s4n2 then shrank and grew again. |
| A restored node read `key_hours` of pages to index its keys | By calculation, 75 GB for five sites | `077787ab` merges the archived indexes instead. In a rehearsal at minute 32, a node downloaded 255 MB and opened its shards in 28 s. The restore ran with this change. |

### Resources

The heap is the median after mixed collections on the nine nodes that never restarted. The other columns are maximums over all nodes.

| Minutes | Heap, MiB | Disk, GB | File descriptors |
|---|---|---|---|
| 0 to 15 | 1,906 | 2.16 | 562 |
| 15 to 30 | 2,014 | 2.37 | 626 |
| 30 to 45 | 2,024 | 2.53 | 626 |
| 45 to 60 | 2,038 | 2.86 | 756 |
| 60 to 75 | 2,056 | 2.85 | 628 |
| 75 to 90 | 2,031 | 2.96 | 696 |
| 90 to 105 | 2,057 | 2.80 | 605 |
| 105 to 120 | 2,092 | 2.93 | 691 |

The disks grow for half an hour after the first keys expire, because an index run covered 29 minutes and is deleted only when all its keys have expired.
The heap's rise of 4% was not diagnosed.

### The final check

`bench` counts a lookup's 424 as a violation, and then leaves that saga out of the expected balances, which can add further ones. Its five generators asked for about 100,000 archived
keys within a minute or two, while `restore` read from the same store. It keeps only each generator's first 50 messages, so a wrong answer among the others cannot be ruled out. **Not fixed.**

### The restore

Five separate clients each recorded two transfers a second, with their keys and results, throughout the run. `restore` began when the load had ended, on a machine that read only the archive and its key file.
Three minutes later, before any restored node started, all old nodes were killed and their data was deleted. The archive's newest cut was then 7 s old.
The check compares whole results: it repeats each request of the last hour with its key, and reads every transfer by id. The keys of older transfers were not found, as expected. Of the 100 within 5 s of their expiry, half were.
Four transfers that ended just after the cut completed in the restored cluster too, one of them with different `steps`. The 761 later ones were absent.

The documented latency is that of 10 concurrent readers. With 450, the median read took 1.7 to 2.2 s and the slowest 6.7 s, without an error.
