# Independent promise check

## Problem

`verify` and the simulator were written alongside the server and can share its assumptions. This check was made by a model that had
written none of the code, with its own recorder and checker in Node.js, which are not in the repository. It wrote them from the
requirements, `docs/` and the OpenAPI file. It had also read the saga classes and the `dev` commands by then, and it read the gateway
and router before the first run, so the check is independent but not blind.

## Promises and checks

| Promise | Check of the record |
|---|---|
| P1 Acknowledged work survives | Every transfer and step in any response is in the final state, which is equal at all five sites |
| P2 One terminal outcome in 30 s | All terminal views are equal; step times meet the limit; each accept, reject and approval has a matching request |
| P3 Each effect at most once | Each transfer has exactly the entries that its outcome and the fee formula imply, and no other entry exists |
| P4 No overdue hold | No expiry before the deadline or 30 s after it, by log time and by the client's clock; nothing is held at the end |
| P5 Conservation | Every audit balances; every cut of 18 accounts without fees has the same sum; no balance is negative |
| P6 Confirmed reads are current | A transfer, account or entry page is as new as every earlier response; audits are bounded by the acknowledged deposits |
| P7 A minority stops | It acknowledges no new key; after 3 s it answers new keys only with 503, executes no step and calls no endpoint; each verdict has its step's epoch |
| P8 Retries | One transfer per key, also when sent to five sites at once; 422 only for a different body |
| P9 One entry order | Sequences and running balances are continuous and equal at all sites, and every read agrees with them |
| 429 and 503 have no effect | A key that got only these does not exist |
| Fees, limits, refunds | Fees round half up on the captured amount; no completed transfer exceeds its limit; refunds stay within the capture |
| Approval calls | Each has a valid signature and names a committed saga; `cancel` arrives exactly for the compensated ones |
| Events | A stream resumed at a random node every 3 s has each visible transfer once, and no other |
| Backup | The restored cluster has every write acknowledged before the command, finishes its sagas and passes the ledger checks |
| Recovery and runbook | Every command exits with 0, and every node is ready again within 120 s |

## Method

48 accounts with low balances, two currencies and two participants, one with an approval endpoint whose verdicts mostly change with
the epoch. Open-loop clients start 80 to 100 sagas/s at random nodes over HTTP/1.1, HTTP/2 and batch lines. Each acknowledgement is
followed by confirmed reads. Accepts, rejects and deadlines race, and some refused or unknown requests are never retried.

Five corruptions of a saved record were each detected: a lost transfer, a stale read, an effect after 503, a double credit and a
missing event.

## Runs

Runs 1 to 3 began with 5 nodes and 10 shards, on six cores shared with builds (host load average 40 to 100).

| Run | Commit | Faults | Requests | Transfers | Violations |
|---|---|---|---|---|---|
| 1 | `3d975d1` | A site and a node wiped (twice), partitions of one and two sites, pause, old data directory with only the two stale sites reachable, all killed (twice), three sites killed, five nodes added and rebalanced, backup and restore | 103,478 | 22,595 | 0 |
| 2 | `e90c647` | Drain, SIGTERM, damaged files, replaced node, rebalance, three nodes cut off, full restart with a site and a node wiped, old data directory | 75,866 | 16,771 | 0 |
| 3 | `04fe4c8` | A site and a node wiped, partition, pause, beside `peak` at 500/s | 26,796 | 6,635 | 0 |
| 4 | `bbc04b4` | A site and a node wiped, 10 s partition, 10 s pause, beside `peak` at 60,000/s | 37,254 | 9,540 | 0 |

Run 4 used the default 15 nodes on all 32 cores, with 4 M accounts. The wiped nodes were ready 17 s after their restart, the latest
expiry came 1.0 s after its deadline, and the cut-off site answered new keys only with 503 from 0.54 s after the command returned.
`bench` had no miss and no violation in 9,150,000 keys; its p50, p99 and maximum over 130 s with the faults were 304, 732 and 2,096 ms.
Its takeover `finished_ms` (9 s, 22 s, once not observed) is not comparable: it counts this check's sagas, which stay `pending` for up
to 25 s on purpose.

An acceptance script made 521 checks over HTTP/1.1 and 428 over HTTP/2: bad input, size limits, keys, rounding, the issuance cap,
holds, refunds, verdicts, authorization, revocation, batches and altered cursors. Four failed: findings 3 to 6. The API tutorial
ran with `curl --http2`. Two generated traces with faults, one with a byte order mark and CRLF, replayed without a violation.

## Findings

None lost data or gave a wrong ledger result.

| # | Finding | Cause | Result |
|---|---|---|---|
| 1 | During the rebalance of run 1, ready new nodes answered 42 requests with 503. | A worker whose only replica had just arrived took that replica's missing quorum for a partition. | Fixed, with a simulator scenario that failed before. Run 2 had no 503 there. |
| 2 | Three concurrent `dev fault restart` commands lost a pid, so `dev down` could not stop that node. | Each rewrote `cluster.json` from its own earlier copy. | Fixed with a locked update and a test. `dev up` now also checks the API ports first. |
| 3 | An unrelated participant's verdict got 403, which reveals the transfer. The docs promise 404. | The only transfer route without the visibility check. | Fixed, with a test. |
| 4 | An endpoint that answers after 21 s never approves a transfer with a 25 s timeout. | A post times out after 10 s. | Documented, not changed: a longer timeout would prevent the retry of a lost post, and `pending` exists for this case. |
| 5 | After a hanging endpoint's URL was replaced, a transfer with a 3 s timeout still expired. | By the code, the hanging posts keep their 32 slots for up to 10 s. | Documented, not changed. It affects only that participant. |
| 6 | A client that half-closes its connection gets no response. | It counts as a disconnect. | Documented, not changed. |
| 7 | The docs lacked the approval wire format and signature. | | Added to `docs/api.md`. |

Finding 1 violated no check, because a 503 is always a permitted answer. It showed only in the status counts per fault.

Runs 1 and 3 had 275 and 476 answers of 429 around the rebuild of the wiped nodes, despite the low rate. In run 1 all came from the
queue-delay limit of the two restarting JVMs, on saturated cores.

## Not checked

Power loss and fsync, clock jumps, one-way partitions, TLS, forced recovery, and retention beyond a few minutes.

Up to run 4, the recorder made no `consistency=local` read. Runs 1 to 3 therefore missed a bug that `verify` found and `bbc04b4` fixes: a restarted
node answered such a read with 401 for a valid token.

## Second check: the upgrade from 0.1.0 and the speed changes

Another model that had written none of the code extended the recorder. It read the `dev` commands and the state hash comparison, and
no other product code. The recorder had never read the node logs, and had used only short ASCII keys and holds of at most 15 s.

| Addition | Check |
|---|---|
| 800 one-hour holds, decided between and after the faults | A retry and a key lookup return each unchanged |
| UUID keys, their upper-case forms, near-UUIDs with non-hex or non-ASCII characters, 255-character keys | Each is a distinct key; every acknowledged request is retried at the end |
| Local reads | Each is a past state of its account, and none gets 401 or 404 |
| Node logs and data directories | No error, state hash mismatch or divergence marker |
| An old data directory that reaches only two stale sites | No new key is acknowledged |

Fifteen corruptions of run 5's record, at least one for each of P1 to P9, were each detected.

| Run | Commit | Faults | Requests | Transfers | Violations |
|---|---|---|---|---|---|
| 5 | `09e09ab` to `8c8ec0b` | Node-by-node upgrade after SIGKILL or SIGTERM; two old and later two new sites cut off; a wiped node rebuilt in each version; two nodes downgraded, one with its data; all killed | 72,865 | 13,142 | 0 |
| 6 | `09e09ab` to `9ca635f` | Node-by-node upgrade after SIGKILL, with one node wiped; two old sites cut off; old data directory | 26,958 | 4,376 | 0 |
| 7 | `aa40e99` | Beside `peak` at 60,000/s: a site and a node wiped, partition, pause, a site on old data directories, all killed. Then 8 s at 600,000/s. | 127,028 | 22,137 | 0 |

Runs 5 and 6 used 5 nodes and 5 shards, with checkpoints, a WAL tail and the open holds written by 0.1.0. `9ca635f` has the code of
`aa40e99`. After run 5 these documented behaviours also held: the shard formula (an independent komihash, compared with the account
counts per shard for 200 ids), the refusal of three changed fixed settings and of a witness inside the data directory, the volume
metrics, and a change of `worker_threads` after a drain.

Run 7 ran once, on 15 nodes and all 32 cores with 4 M accounts. `bench` found no violation in 11,550,000 keys, nor in a 10% sample of
the overload. All nodes were ready 23 s after the restart of the wiped ones, 19 s after the old-disk partition healed, and 23 s after
the restart of all nodes. `peak` had no miss until the old-disk fault removed the majority. From then on, with two outages, it had
2,487,485 misses by 429 and 60 with an unknown outcome.

**P2 has almost no margin under overload.** During the overload a transfer with the maximum timeout of 25 s was released 4.9 s after
its deadline, so it took 29.919 s of the permitted 30 s. The next two took 28.2 and 27.6 s. The cause was not diagnosed; shedding starts
only after 4 s of queue delay, and the expiry probably waited behind that backlog. A steeper overload may break P2. This is not fixed.

Besides the list above, this check did not cover an upgrade with several nodes per site, under high load, or with more than 65,536 keys
per shard, nor backup and restore, `bench --merge`, `--preload-keys`, `--route-by-shard` or `peer_proxy_within_site`.

## Third check: log retention for followers

A third model that had written none of the code repeated run 7 once on `5bb1d49`, with the harness unchanged. The harness draws the
faulted sites at random. The record has 127,998 requests, 24,154 transfers and no violation of P1 to P9. `bench` found none in 11,550,000
keys, nor in a 10% sample of the overload. `peak` had no miss until the old-disk fault removed the majority, and then 1,809,317, all by 429.

The slowest saga, counted from the majority's return where it spans an outage, took 25.194 s: a 25 s timeout that expired during the
overload. This does not show that P2's margin has improved. The cluster completed 471,008 of the 600,000 transfers/s, against 179,734 in
run 7, so it was much less overloaded. The difference was not diagnosed.

Reading the commit found no safety problem. It only delays eviction from memory, up to 64 MiB per led shard and until a later checkpoint,
and WAL release still follows the checkpoint. `restartsTwiceDirectlyAfterSnapshotInstallation` gained a 1 s wait in its setup. It still
requires exactly one snapshot, and restarts the follower directly after it.

## Fourth check: load control

A fourth model that had written none of the code audited and extended the harness. It read `WriteWindow`, `AdmissionQueue` and the
changes to `consensus` and `devcluster` first. The harness had measured P2 only by log time, a retry could mask the effect of a refused
request, and the recorder started no saga above 3,000 pending operations.

It now starts 20 transfers/s that expire at the maximum timeout of 25 s, and times their responses. Another 20 writes/s, or 120 in a
burst, are never repeated with the same body after a refusal. It also checks the format of each 429, and that no node has exited. Four
new corruptions of run 9's record were each detected. Each run was made once, on 15 nodes and all 32 cores.

| Run | Commit | Faults | Requests | Transfers | Violations |
|---|---|---|---|---|---|
| 9 | `3b2ec99` | Those of run 7, and one node's workers starved of CPU for 15 s. Bursts of 600,000/s for 8 and 14 s, with a site killed and restarted in the second. | 193,011 | 45,913 | 0 |
| 10 | `a58a9d3` to `3b2ec99` | Node-by-node upgrade after SIGKILL or SIGTERM, beside `peak` at 30,000/s. 8 s at 600,000/s with 7 of 15 nodes upgraded. | 141,662 | 35,573 | 0 |

None of the 962 keys refused with 429 and the 1,809 refused with 503, and never admitted, exists. No node halted, and the 800 holds
opened on `a58a9d3` were unchanged. `bench` found no violation in 11,550,000 and 7,342,504 keys, nor in 10% samples of the bursts.

| Maximum | First to last step | Expiry after the deadline | Request to response, 25 s timeout |
|---|---|---|---|
| Run 9, bursts | 25.457 s | 0.7 s | 28.6 s |
| Run 9, all faults | 25.934 s | 7.9 s, from the restart of all nodes | 38.5 s |
| Run 10, in the burst | **28.013 s** | 3.0 s | 31.9 s |

The worst P2 margin was thus 4.1 s on the new version, and 2.0 s with mixed versions. **P2 holds from a saga's first step, but not from
the client's request.** By the latter measure 24 of the expiring transfers ended after more than 30 s: 12 sent to the starved node, 9 in the
mixed burst, and 3 sent around the restart of all nodes.

- The starved node took over one shard as the fault began, and another node owned it 3.7 s later. The starved node's clients waited up to 15 s.
- 7,316 of `bench`'s decisions got a 429, all around the two outages. None of the recorder's did in a burst.
- After run 9, `bench` left about 50,000 of its one-day holds open, although it should release them. This was not diagnosed.

Run 9's bursts were a mild overload: the cluster completed 458,779 and 579,574 transfers/s, and refused under 1%. Only the mixed burst
was refused at a high rate (39%). A sustained, deep overload of the new version is therefore not covered, nor are slow disks and
write pacing, a downgrade, backup and restore, or the list under "Not checked".

## Fifth check: the limit on write pacing

A fifth model that had written none of the code repeated run 9 once on `5831638`, with the same recorder and checks. The record has
189,842 requests, 44,892 transfers and no failed check. `bench` found no violation in 11,550,000 keys, nor in 10% samples of the bursts.
Six corruptions of this record were each detected: a changed final balance, a lost transfer, a double credit, a stale read, a saga
still open after 30 s, and a 504 from the minority.

- The slowest saga took 26.028 s from its first step. The latest expiry took 9.4 s, counted from the restart of all nodes.
- **P2 again does not hold from the client's request.** At least 18 expiring transfers ended more than 30 s after it: 15 sent just after
  the restart of all nodes, and 3 sent to the starved node. Another 11, sent to paused or starved nodes, were answered more than 30 s
  after their first step. The slowest response took 36.8 s, and 28.3 s in the bursts.
- `peak` had no miss until the old-disk fault removed the majority, and then 2,542,127, all by 429. They came around the two outages
  and while one node was starved.
- 44,387 holds were open at the end, as after run 9. None was on the recorder's accounts, and `bench` printed no cleanup warning.
  This was not diagnosed.

The bursts completed 437,909 and 597,412 transfers/s, with 5% and 0% refused, so a deep overload is still not covered. No disk was
throttled, so the run does not specifically test the 30 s limit on write pacing, the only change in behaviour since run 9.

## Check after the removal of write pacing

Another model that had written none of the code repeated the full run once on `3a66901`. The record has 189,436 requests, 44,337 transfers and no violation,
and no node exited. The slowest saga took 25.9 s from its first step, and the slowest response 38.5 s. `bench` found no violation in 11,550,000 keys and had
2,437,644 misses, all by 429. It left 24,035 holds open, which is still not diagnosed.

## Check after the changes to cuts, checkpoints and backup

Another model that had written none of the code made the full run once on `61bcad8`, with these additions:

- A deep audit and 10 more multi-account reads/s overlap each kill, partition and pause.
- The node pids are polled every 500 ms, and each exit must match an injected fault.
- After `bench`'s cleanup, no node's metrics and no site's deep audit may show an open hold.
- A backup and a restore follow the bursts.

The record has 221,499 requests, 51,097 transfers and no violation of P1 to P9. `bench` found none in 11,550,000 keys, nor in samples of
the bursts. Five corruptions, applied together, were each detected: a lost transfer, a wrong multi-account sum, an unbalanced deep
audit, an unexplained exit and a leftover saga.

**The restore check failed for lack of data, so the backup's content is unchecked.** `backup` wrote 3.55 GB in 37 s. The harness's overall
timeout ended `dev restore` after 129 s, when it had written 17.7 GB and reached the last node's last shard. It was not repeated.

- All 821 multi-account reads, 246 audits and 47 deep audits that got 200 were consistent. Six more deep audits got 503 or no answer.
- All 31 node exits match an injected fault, and no node log has an error.
- No hold was open and no saga was in flight at the end.
- The slowest saga took 26.2 s from its first step. The latest expiry took 10.3 s, counted from the restart of all nodes.
- At least 32 expiring transfers ended more than 30 s after the client's request. The slowest response to an expiring transfer took 38.7 s.
- `peak` had 2,440,287 misses, all by 429. The bursts had 42% and 31% refused.

Also not covered: a backup under high load, during a fault or with small heaps, 40 M accounts, slow disks, mixed versions, and the list
under "Not checked". Heap use was not measured, so the run shows only that no node exhausted its heap with 4 M accounts.

## Repeat with a separate timeout for the restore

Another model that had written neither the code nor the harness judged that failure a fault of the harness. No restore duration is
promised, the restore got only the remainder of a 560 s overall timeout, and it was still writing when that expired. The restore and its
recording now have their own timeout of 300 s, within 745 s overall. The workload, the faults and the checks are unchanged, and the
harness still draws the faulted sites at random. The full run was then made once more on `61bcad8`.

**Every check passed, including the restore's.** The record has 211,916 requests, 47,972 transfers and no violation of P1 to P9. `bench`
found none in 11,550,000 keys, nor in 10% samples of the bursts.

| Command | Duration | Result |
|---|---|---|
| `backup`, under the recorder's load only | 35 s | 60 shards, 3.35 GB |
| `dev restore`, until 15 nodes served | 147 s | 42,744 of the recorder's transfers, identical at all five sites |

The restored cluster agreed with all 86,449 transfer responses received before the backup started, and had the earlier entries of the
recorder's 48 accounts. Each site's deep audit balanced, with no open hold and no saga in flight. Only those audits cover `bench`'s
restored accounts. Removing one acknowledged transfer from the record of the restored cluster was detected.

- All 752 multi-account reads, 222 audits and 45 deep audits that got 200 were consistent. Seven more deep audits got 503 or no answer.
- All 31 node exits match an injected fault, and no node log of either cluster has an error.
- The slowest saga took 26.1 s from its first step. The latest expiry took 12.7 s, counted from the restart of all nodes.
- At least 6 expiring transfers ended more than 30 s after the client's request. The slowest response to an expiring transfer took 37.1 s.
- `peak` had 2,894,507 misses: 2,894,472 by 429 and 35 with an unknown outcome. CPU steal was 11.1 of 32 cores, against 2.7 in the
  previous run. The bursts had 53% and 35% of their transfers refused.
- `bench` reported that a takeover's inherited sagas finished after up to 92 s, and 87 s in the previous run. It waits until all of the
  site's former shards report no inherited saga, so the following faults probably extend that time. This was not diagnosed; the saga
  durations above cover only the recorder's transfers.

The previous section's list of what is not covered still applies.

## Check after the changes to the data path

A model that had written none of the code checked the changes since `b04b565b` against P1 to P12. It used `verify`, `bench` and the
simulator, and a script of its own for P11. Each run was made once, on a host that was shared with builds.

| Run | Commit | Faults | Record | Result |
|---|---|---|---|---|
| `verify --seed 7101 --rounds 1` | `306b7a22` | All 33, at a load average of up to 77 | 111,118 requests | **P12 failed** with three answers of 429; all other checks passed |
| `peak` at 20,000/s, 5 nodes, `--follow-events` | `306b7a22` | A site killed and wiped, one paused, one cut off | 975,000 keys, 960,000 events | No violation or miss; the slowest transfer took 1.5 s |
| P11, 5 nodes and 3 shards | `306b7a22` | All killed; every disk wiped, two at a time; more load and a power loss | 686,528 events, 120,624 entries of 203 accounts | Each earlier record was unchanged, and the compared sites agreed |
| `bin/test-upgrade` | `306b7a22` | From both releases, with and without an absent site | 4 upgrades | Passed, with outages of 10 to 13 s |
| `verify --seed 7101 --rounds 1`, as three concurrent runs | `41c425b1` | All 33, 11 per run | 106,019 requests | Passed |
| `verify --seed 7102 --duration-s 120` | `41c425b1` | 7 | 20,404 requests | Passed |
| `simulate --seed 7200000 --count 300` | `41c425b1` | Random | 66 M events | Passed |

**The P12 failure.** Two refusals came 2 s into a clock jump on the cold cluster, and one during the return of a site. The nodes do not
log their limits, so a run of those two faults on four cores had temporary logging. It passed, but showed the dominance limit starting 31
times, in the logged samples at 145 to 440 writes/s, and refusing one read. Cold workers had a delay of 20 to 30 ms, and one of a few
participants is easily dominant. `41c425b1` starts that limit only above 2,000 writes/s, with a test that failed before. That the same limit
caused the three original refusals is an inference. The overload limit has no such minimum, so a host that is starved further can still
refuse a light load.

| Changed test or checker | As strict as before? |
|---|---|
| `AccountRuleCheck` | No: a refused first attempt of a freeze excused its retry. Tightened, with a test. |
| `LossChecker` | No: it accepted any listed amount without a transfer. A complete list must now sum to the missing amounts, with a test. |
| `AdmissionControllerTest` | No. The delay bound had risen from 150 to 200 ms, and is restored. The goodput beside a flood had fallen from 90 to 65% of the capacity. The model serves 74%, because the [dominance limit](commit-delay.md) leaves capacity idle, so the bound is now 70%. The flood's first 6 s are not checked. |
| `AccountRuleChecker`, `AccessTest` | They follow a documented change: a participant may set its own restriction beside the operator's. |
| `HistoryTest`, `FormatFixtureTest`, the generator's parser | Yes. `RefusalFilterTest` went with its class, and each refusal is now parsed. |

Reading `ChannelReceiver`, `ChannelRelay`, `ChannelSender`, `OutcomeWaiters`, `RowMap` and `SlotIndex` found no wrong answer or permanent
stall. Two remarks are untested. After a gap, an owner requests 16,384 messages of a channel per 500 ms, which bounds its catch-up. A former
owner keeps its unproposed messages in memory until it owns the shard again.

Not covered: TLS, separate machines, a full-size cluster, a limited history period, and P10 beyond `runaway_bank`.

## Check on separate machines with deep audits under load

A model that had written none of the code ran 5 x 3 machines of 4 cores and a fixed 5 GiB heap, with `wan` delays, 0.1% loss, MTU 1500 and TLS. Five
generators sent `peak` at 60,000/s to 40 M accounts, and read back 5%. `verify --cluster --seed 9201 --rate 40` recorded beside them, which includes a deep audit
every 2 s. It had no `--outage-s`. Instead, the fault times were appended to its history, so that the unchanged checks cover P7 and P12, and count P2's 30 s from the restart.

**The hosts were oversubscribed.** In the first run the machines averaged 0.15 to 2.08 cores of CPU steal, five of them more than one. No run was discarded or repeated on the same build.

### First run: `7006193a`, 23 minutes

Failed requests are the 429, 503 and 504 results in the metrics of the other sites' nodes, until at least 13 s after the recovery.

| Fault | Result |
|---|---|
| s2 cut off for 25 s | No failed request |
| s4 loses power and its witnesses, and returns after 30 s | No failed request |
| s1 paused for 25 s | **P12 failed** at the return: 32,932 failed requests |
| One node's disk has 400 MB left; one node has 200 ms more delay | No failed request |
| One node loses 20% of its packets for 25 s | **P12 failed:** 710,138. Nodes of two other sites had 2.45 cores of steal. Then the goodput collapsed to 7,000/s, with 2.5 M misses. |
| One participant offers 300,000 writes/s for 20 s | **P10 failed:** the others had 28,711 misses, and 2.6 M in a collapse of 40 s afterwards |
| Total power loss, s2 stays down | The oldest saga ended 20 s after the last node's start. Half of the nodes had started 5 s earlier. **P12 failed** when s2 returned: 1.9 M. |
| Total power loss, s4 stays down | **P2 failed:** the oldest saga ended 55 s after the restart. The return of s4 caused no failed request. |
| s2 and a node of s4 killed and wiped | All were ready 2 minutes after their start, with 736 misses |
| None, twice | 60,000 misses; and 2.2 M in the last minute, which began just after a build was copied to the machines |

**The collapses.** In the three that were examined, each node turned slow while its free disk space fell by 100 to 300 MB/s. Every node then mapped 0.5 to 2.7 GiB of scratch files, which hold
the page copies of deep audits. One volume had 138 MB left, and 1,390 requests got `capacity_exceeded`. `e6c282b7` removes those copies.

**The 55 s.** One node had replayed its logs after 22 s and owned 14 shards. It then became degraded and gave up all of them, while their other replicas still had 530,000 to
750,000 entries to replay per node. The last of those shards had an owner again 31 s later.

The record has 194,044 requests, besides the final reads, and 55,090 transfers. All five generators finished their checks of 10.9 M keys and 1.8 M balances.

| Promise | Result |
|---|---|
| P1, P3, P5, P6, P8, P9 and the payment rules | Passed. Every generator's audit balanced. |
| P2 | **Failed** 10 times in the record. The generators counted 737 violations. They keep 250 messages, all of late sagas, so another kind among the rest is not excluded. |
| P4 | **Failed** 42 times. The listed ones are from the second total power loss. |
| P7 | Passed. The cut-off site answered 647 of its 670 requests with 503. |
| P10 | **Failed** for the other participants. No node exited by itself or logged an error. |
| P11 | Not covered, except that no recorded transfer or entry disappeared |
| P12 | **Failed** in 3 of 8 faults and returns, 202 times in the record |

### Second run: the code of `8205f0e2`, 8 minutes of full load

This build has `e6c282b7`, and differs from `8205f0e2` only in formatting and a test. It ran on the same machines with new data. **The steal was higher:** 1.1 cores per machine
against 0.76, and 2.0 to 2.3 on three machines. The cluster had 32,000 misses in the 87 s before the first fault, so the run does not separate the faults from the steal.

| Fault | Result |
|---|---|
| s1 paused for 25 s | **P12 failed** with 38 refusals at s5, about 20 s after the return |
| One node loses 20% of its packets for 25 s | **P12 failed:** 271,941 |
| One participant offers 300,000 writes/s for 20 s | **P10 failed:** the banks of `peak` had 706,000 misses. One with 500/s had none, but waited up to 10 s. |
| Total power loss, s4 stays down | The oldest saga ended about 27 s after the restart. **P12 failed** when s4 returned: 740,610. |

The record has 89,983 requests and 25,708 transfers. **P1 to P9 and the payment rules passed, and P12 failed 17 times.** The generators found no violation in
5.1 M keys and 1.4 M balances. No node exited by itself or logged an error.

No volume lost space to scratch files, and the worst 5 s of the flood had a goodput of 31,000/s. Nothing in this build addresses the hand-over that caused the 55 s.

The method had two flaws. Two generators started early, and were paused for 40 s before the first fault so that the others could create their accounts. The flood's generator was
still reading back 5.7 M keys at the power loss and for the first 18 s of the return, so the cluster had not recovered before either.

**Not covered.** The second run had no partition, wiped disk, slow or full node. Neither had an archive, a limited history period, other floods than writes, clock jumps, hung threads,
the shipped clients, or machines without steal.
