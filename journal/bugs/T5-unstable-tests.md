# T5: Tests that failed only sometimes

Found by the developers, in runs of the suite.

| Test | Cause | Evidence and change |
|---|---|---|
| `ContinuousBackupTest.restoresToTimeWithinTheOutage` | [K28](K28-archive-queue-reported-as-outage.md), which was fixed just after the failure. The test retries thousands of archived keys at once, and a read that queued for 10 s got 424. | On four cores beside eight busy loops, it failed with the same message without K28's fix, and passed with it, in one run each. The test is unchanged. |
| `BandwidthScenarioTest` | The timeout of queued writes, [fixed earlier](../columnar-entries.md) but run with one seed | Seeds 1 to 8 pass, and its expected failure fails in all. A seed is deterministic, so the suite keeps one. |
| `--base-port 0` | A range was reserved only while its command or its nodes ran, and the lowest free one is assigned first. A cluster that started after another's `dev down` therefore took its ports, and the next `dev up` of that one failed. `DistributionIT` has such an interval. | Stopping a cluster leaves a link to its directory in the temporary directory, and its range is skipped while the link leads to a cluster. `LocalClusterTest.assignsNoPortOfAStoppedCluster` failed without that. A cluster with an explicit `--base-port` can still take any port. |
| `ForcedRecoveryTest` | It could call a node that had logged its blocked recovery and did not listen yet. It never failed. | It waits for `/healthz`. |

## Not reproduced

No output of these failures was kept. The tests are unchanged, and each passed once on four cores beside eight busy loops.

| Test | What is known |
|---|---|
| `NodeTest.answersOpenRequestBeforeGracefulStopEnds` | [A pause of the JVM for 1 s](../design-review.md#two-test-failures-on-a-loaded-host) gives the same 504, which the API permits. Such a pause would still fail it. |
| `ReverseProxyTest` | [A race inside Caddy](K7-proxies-hide-truncated-responses.md), which is rarer now but not closed. The run had only nginx and HAProxy. |
| `JavaClientTest`'s pause case, `TutorialTest` | Inferred causes were fixed earlier: a request that preceded the SIGSTOP, and an endpoint that did not listen yet. |
| `ClientCommandsTest.managesAccounts` | Nothing |
| `DistributionIT.runsTheDemo` | The run was of `demo` itself, which passed four times beside 16 busy loops. Its check of the owners reads one status, so a change of owner at that moment would fail it. That was not observed. |

## On two cores

One run of the whole suite on two cores, beside other work on the host, took 2:09 h, and three cases failed.

| Test | Cause | State |
|---|---|---|
| `ContinuousBackupTest.restoresToTimeWithinTheOutage` got unknown outcomes | Probably its second cluster, beside the first | It stops the first, and passed in one run on two cores. |
| In that run, `namesDamagedOrMissingObject` saw a restore succeed, whose pins then failed another case | Shard 2 had two first bases, 0.8 s apart, and the restore used the intact one | It deletes the earlier bases in its copy. Not run again on two cores. |
| `FloodProcessTest.quotasHoldUnderAFloodAndAReleaseEndsEveryHold` counted no created account, and its holds then failed the other case | Unknown | The class passed alone on two cores. |

## With all modules at once

Three cases failed in the first whole run of the parallel suite, at a load average of up to 270.

| Test | Cause | Change |
|---|---|---|
| `StaleUpdateTest.refusesUpdatesThatWereInSocketsOrTheAcceptQueueDuringAPause` got 200 for a batch's update, twice | Its client ran on the event loops that the test pauses, so it sent the update only after the pause, and raced the gateway's next two ticks. | Clients have their own loop, so the update now waits in the socket. |
| `EventStreamTest.keepsReadingItsPositionWhileClientIsSlow` timed out after 60 s | It took 51 s alone. The fake backend answered the feed at once and without end, so that loop ran its timers about once a second. | The history ends, and the case takes 5 s. |
| `PeerTransportTest.keepsTheSessionOfAnExpiredCertificateUntilItsAuthorityIsRetired` had no session | Inferred: the setup used up the certificate's 4 s before the first handshake. | It issues the certificate last, and waits for the session. |

In an earlier, incomplete run, `TutorialTest` and `BackupRepairTest` timed out at a load average of 180, and `DistributionIT` saw `node --version` end with SIGUSR1. None has a known cause or has recurred.

## At a load average of 250

| Test | Cause | Change |
|---|---|---|
| `EventStreamTest.keepsReadingItsPositionWhileClientIsSlow` timed out in two runs | A trace showed that the stream can queue a shard's whole history from the feed before its client counts as slow. Only a position before the end counted as renewed. | The history precedes the stream, and each shard must renew its own position. |
| `SagaledgerClientTest.repeatsAccountUpdateWithItsOwnKeyAfterAnUnknownOutcome` | The mock server recorded a batch without lines, which a failover before the send leaves. | It ignores those. |
| `NodeTest.answersOpenRequestBeforeGracefulStopEnds` got `no_quorum` | Inferred: the earlier invocation's `cancel` notice started the stop before the request arrived. | Only an `approve` line starts it. |
| `FailoverTest.leavesANodeThatAnswersNoQuorum` timed out | Inferred: its mock passes `/readyz` while it refuses every request, so a probe can select it again before each retry. | The mock fails its probes after its first refusal, as a node does, and may get at most two attempts. |
| `HandshakeFailureTest` got a broken pipe | Inferred: the JVM's first handshake outlasted the client's connect timeout of 2 s. | The class completes one handshake first. |
| `ConfigChangeTest` timed out while it started nodes, and `DescriptorLimitTest` saw no ready node | Unknown. They passed in the next run. | None |

## `ClusterCommandTest.drainPersistsAcrossARestart`

It failed once, on `9f09c77a` at a load average near 95. `cluster drain s2` got 409, because no replica of shard 0 counted as healthy, the local one included. The preceding test had just removed a node that was the
destination of that shard's move. `ShardHealth` counts no replica while its shard changes owners, so a planned handover probably coincided with the check. The nodes' logs were not kept, so that is unproven.
The simulator reproduced that refusal, which is fixed as [F721](F721-drain-refused-during-a-handover.md).

## `S3ObjectStoreTest.namesMissingObject`

It failed once, on `fe611c3b`, whose archive module is that of earlier passing runs: an object could be read after its deletion. The case took 13.7 s.

SeaweedFS 4.18 accepts the upload that creates its first volume, which was the test's probe of readiness. It then logs "master is warming up" and delays all uploads until 15 s after its start. In six of seven starts,
the next upload took over 12 s, which exceeds the socket timeout, so the client repeated it. This case is the first to upload, and the server could complete the abandoned attempt after the deletion.
The probe now uploads twice, and in four starts no later upload took 1 s. The first guess, that uploads waited for further volumes, was wrong: they were as slow with one volume per bucket.

## The first page of the audit log

`WindowProcessTest` found no `close_window` record in one run. It pays with the operator's token every millisecond until the close ends, and each such payment has an audit record. A page has at most
166 records of one of six shards, so a close that took about 200 ms moved its own record to the second page. With at least 300 payments, the test failed with the same message. It now sends those, and reads all pages.

`PullProcessTest.runsTheExampleBankAndRecordsTheOperatorsChanges` had the same mistake: it repeats a payment while its bank is offline, and read 50 records. The other readers of one page follow at most ten writes.

Two races were found by reading. `AliasApiTest` asserted on an empty list if its update ended before its first payment, and `TransactionIdApiTest` paid a bank without waiting for its stream.

## Ports of other programs

Six tests chose a port for SeaweedFS, Prometheus, a proxy or an endpoint by binding port 0 and closing the socket. Until the program had started, the kernel could give that port to any concurrent test. No failure is known to have
this cause. The tests now leave the port in `TIME_WAIT`. With a range of 200 ports, 92 of 5,000 later binds got a closed port again, and none got one in `TIME_WAIT`.

## A duplicate heartbeat

`PeerTransportTest.deliversUnqueuedLanesWithAndWithoutDatagrams` got its first frame twice, in a run on two cores. Without datagrams, a heartbeat goes on two connections while its own is being dialed,
and the lane permits duplicates. The test now skips that one duplicate.

## A second run on two cores

The jobs ran in two groups on two cores each, after a build on other cores. The host's other cores had a load average of 50 to 250.

| Group | Commit | Time | Anonymous memory | Failures |
|---|---|---|---|---|
| The 24 jobs outside `clients/cli` | `7c4bec05` | 48 min | 2.5 GiB | The duplicate heartbeat |
| `test-cli`, up to `Level1RestoreTest` | `7c4bec05` | 77 min | 8.1 GiB | The first page of the audit log, and `TutorialTest` |
| The rest of `test-cli`, and some of its classes again | The fixes above | 25 min | 5.9 GiB | `VerifyCommandTest` |

The run was stopped before `test-distribution` had finished. Two failures are open as [F722](F722-two-tests-time-out-on-two-cores.md).

The property tests without a fixed seed passed with 40 times their tries. Fourteen classes that share a cluster passed in four random orders.

The jobs' order is unchanged. The simulator's job took 557 s with one JVM on two cores, and 593 s with three JVMs at a low priority in a whole run on 32. That run therefore seems to lack CPU time, which no order adds.

## With 55% of CPU steal

The whole suite ran on `e203d688` while the hypervisor took 54 to 56% of the host's CPU time, at a load average of 170. Its jobs took two to three times as long as without steal. The tests are unchanged, and `bin/test` now starts fewer jobs by the share of steal that it measured during its build.

| Test | Failure |
|---|---|
| `StaleUpdateTest.refusesStaleUpdatesWhileTheAcceptQueueDrainsSlowly` | Its first update got the 503 for a paused node, which any stall of 0.4 s causes. |
| `TutorialTest` | Its first script timed out. |
| `BackupRepairTest.uploadsABaseIfNoLogObjectOfAShardIsReadable` | It timed out after 200 s. |
| `DescriptorLimitTest.servesWhileIdleConnectionsExceedTheDescriptorLimit` | The node was not ready at its one probe, after 83 s. |

## With level 6, at a load average of 240

| Test | Cause | Change |
|---|---|---|
| `CycleSchedulerTest.writesOutputOfWorkersInCycleThatReadTheirInput` saw both frames in the second cycle | Its long interval removes the cycle's deadline, but not the 15 ms after which a worker's thread runs a cycle in place of a slow inline run. With a pause of 100 ms in a worker, the test failed too, although by a timeout. | The test keeps that pause and gives the workers long timeouts, as does `CycleWriteTest`. A node's timeouts are unchanged. |
| `ReadinessProbeTest.healthyNodesStayReadyWhileShardsAreUnavailable` got 503 from an unaffected node | Unknown. One sample without a quorum makes a node unready, so late heartbeats would explain it. | None |
| `ReleasedBinariesTest` passed, but each node grew to 7 GiB | Its client retried all 357,856 transfers at once. | It retries 10,000 at a time. |
