# Design review

## Method

There were three reviews, and a [fourth](#review-of-030) and [fifth](#second-review-of-030) of release 0.3.0. The first read the manual for caveats and defaults, followed one transfer through the gateway, `shard` and `saga`, and read the
configuration, restore, approval and transport code. It also searched for repeated code, unreferenced members, and names in the manual
that the code lacks. It did not reread the consensus algorithm, the WAL or the key index, and it measured no speed.
The second read all of `consensus`, `storage`, `shard`, `saga`, `ledger`, `placement`, `server` and `gateway`, most of `transport`, and the
retry and backup code of the client and the commands. It followed the runbook's full-disk, approval, 429 and audit procedures on five
local nodes. The third read the production Java code of `bench`, `checker`, `simulator`, `cli` and `client`, and ran 16 commands with bad
input. It did not read the HTML report template, most of `devcluster`, or most tests. [assumptions.md](assumptions.md) has the checks against the platform.

## Unsafe defaults

| Finding | Effect | Fix |
|---|---|---|
| An event cursor held only offsets | Once a restored history had grown past them, a cursor from after the backup skipped events silently | The cursor names its cluster, and `restore` records where the histories diverge |
| `dev restore` called the participants' real approval endpoints | Its valid signatures and higher epochs would have fenced the live cluster | It calls only loopback hosts |
| `participant put NAME` removed the approval URL | Reading the signing secret turned approvals off | The command keeps the URL unless it gets `--no-approval` |
| Paths were decoded before they were split | `/v1/accounts/1%2Fentries` reached another route, past a proxy's path rules | Split first |
| Data files followed the umask | In a data directory outside the node's own, other users could read balances and signing secrets | Modes 0600 and 0700 |
| YAML syntax errors quoted the file; three records printed their secrets | `key_hash_seed` could reach a log. No message that prints those records was found. | Errors give the line number; `toString` omits the secret |
| Only peers compared the fixed configuration keys | With `key_hash_seed` changed on all nodes, a retry paid a second time (reproduced). By reading, another `initial_nodes_per_site` would delete replicas at all sites. | The data directory records the keys |
| The cluster map stored the worker count | After any drain or move, the documented change of `worker_threads` halted the nodes (reproduced) | The configured count overrides the map's |
| A witness inside the data directory was accepted | A restored copy would pass as current | The node refuses to start |
| Nothing reported a filling disk | All sites store the same history, so they would fill together | Two gauges and an alert |

The simplest cursor fix was to refuse every cursor of the old cluster. Each consumer would then have read up to a day of events again
just after a disaster. Keeping the restore point in the replicated state would have changed the snapshot format, so it is in the
configuration file.

## Defaults that stay

| Default | Why |
|---|---|
| An account can be closed with a balance or open holds | Closing is a reversible status that moves no money. The audit still counts the balance and the holds still finish, which a test now shows. A refusal would change how existing logs replay, and remove the only way to stop credits to a funded account. |
| `PUT /v1/participants/{name}` and `limits` replace the whole value | It is the published contract, and the API page says so. |
| `restore` calls real approval endpoints, and cannot stop the old cluster | A real restore must finish its sagas, and the old cluster may be unreachable. |

## Structure

| Change | Reason |
|---|---|
| `CallExecutor` and `Ownership` out of `Replica` | It applied the log, executed calls and tracked ownership. It is still about 400 lines, much of it wiring. |
| `NodeLauncher` and `StartupPoller` out of `LocalCluster` | It also built JVM options and polled HTTP. |
| `ServingPolicy` out of `Replica`; `ClusterFaults` out of `LocalCluster` | Each still had a second job. |
| `HttpRouter`, `WalScan`, `MachineState`, `MachineContext` | Each shared its earlier name with another class on a transfer's path. |
| `ChecksummedFile` | The identity and the cluster map each had their own sync and rename sequence. |
| `TlsTrust`, `ClientConfig.createHttpClientBuilder` | Two trust store loaders and five copies of the client setup |
| `ErrorCode.getApiName` | Three copies |
| Three unused methods removed; `batchDelayNanos` renamed | It was the entry interval, beside another setting called the batch interval. |

A duplicate detector reported 201 pairs. Of the first 40 only three were identical text, and one of those was worth merging; the other
merges came from reading. These repetitions stay:

- The checker and the load generator each parse responses themselves, so that they do not share a mistake with the client.
- `server` writes `cluster.json` and `devcluster` reads it. Neither module depends on the other.
- The gateway derives its socket type from the event loops that it is given, in one line, and needs nothing else from `transport`.

Single verbs remain where Java has the convention: collections, files, static factories, and `encode`, `decode` and `parse` on the
value's own type.

## Suspicions that proved wrong

Reading consensus, the WAL, checkpoints, history and the key index found no safety bug. These were traced by reading, not by new tests.

| Suspicion | Why it is safe |
|---|---|
| A voter's log extension lets a non-leader change a log | It only appends after an equal last entry, so the log remains a prefix of some leader's. |
| Releasing WAL segments drops the witnessed batch, and a crash then looks like a loss | The last segment is never released in the batch that follows it. |
| A recycled WAL file's old batches are replayed | Their sequence is below the newest batch's first live sequence. |
| A torn tail becomes damage in the middle after the next start | The start truncates it, deletes unverified files and begins a new segment. |
| A replaced replica that still runs confirms a stale read | One of the other two replies carries the new incarnation, which discards its reply. |
| An index run that was written ahead of the checkpoint returns offsets of truncated history | It is renamed to the shorter range, and lookups and merges filter by range. |
| A key is missed while it moves between the owner's reservation, the saga table and the index | The reservation ends after apply, and each later move happens within one task of the worker. |
| Pages of a failed snapshot installation corrupt the history | History is identical on all replicas, and a start truncates it to the checkpoint. |
| A disk that fills damages the node | On a 12 MiB tmpfs the node halted, was restarted twice while full, and rejoined as `INTACT` once there was space. |

## A key that is reused just after its retention period

Replicas drop expired history at their own checkpoints. If the owner still had the key and the answering replica did not, that replica
repeated the write for 8 s before the next was tried. `RetentionScenarioTest` reproduces the stall by suspending the owner's checkpoints.

| Option | Verdict |
|---|---|
| The answering replica fails over after a few repetitions | Not built. A failover diverts the shard's other requests for 200 ms, and a key reservation that stored nothing causes the same repetition. |
| Key lookups skip the segments that a checkpoint at the current log time would drop | Chosen. Apply never looks a key up, and no file or message changes. |

A key now expires up to one checkpoint interval sooner, and still never within the retention period. The stall remains possible while nodes
have different values of `retention_hours`, or while the owner runs an older version.

## Defects in the tools

Each has a test. Except for the last two rows, the test was seen to fail before the fix. The stricter checks found no server bug in 600
simulator seeds and one `verify` run of 100 s on five nodes.

| Module | Defect |
|---|---|
| `checker` | Only four reasons for a compensation needed a cause. A takeover that cancelled sagas as `declined` or `insufficient_funds` would have passed P2. |
| `checker` | A lookup or decision could return another transfer, a reject could return an open hold, and a retry could return an old state. |
| `checker` | Steps could change their order, and `open_holds` could be negative, or positive at the end. |
| `simulator` | A read of some of the accounts could show any `held` below the true one, even a negative one. |
| `client` | A 503 with an empty or foreign JSON body counted as "no effect". A proxy can send one after it has forwarded the request. |
| `client` | A port above 65535, `maxOutstanding=0` and an empty certificate file were accepted. |
| `bench` | In `approval`, `meets_p99_target` ignored refused sagas, so a rate with 90% refusals could become the headline. |
| `bench` | `--merge` added rates that were measured at different times. Older reports have no start time and are still merged unchecked. |
| `server` | `init` did not sync the entry of a new output directory. `backup` had the same omission; its fix has no test. |
| `checker` | An incomplete history gave a stack trace, or an error without the file's name. |
| `devcluster` | The same for a malformed `cluster.json`. |

One more fix has no test: `bench` dropped answers and misses that arrived between the start of its last second and its check for the end of the load.

The two sync tests need no switch in the server. `ClusterInitializerTest` reads the JDK Flight Recorder's write and sync events, and found the
missing directory sync above. `LocalFilesTest` reads the dirty page count of the witness mapping; it fails without `force()`, and is skipped
if the temporary directory is a tmpfs.

Two more were fixed later, without tests: `refused_ms_by_site` charged the wait of only the first 503, and the generator only logged a duplicate or malformed result.

`verify` seed 13 on `8ab82c8` reported that a node had exited, although its log shows it starting and serving. The launcher had read the process's command line during an
`exec`, when it is empty. `ProcessLookupTest` failed 9 times in 10 before the fix. Seeds 1 to 20 then passed on `3b2ec99`.

These were found by reading and left as they are:

- Without a warm-up, `completed_per_s` includes the sagas that finish after the load, so it equals the offered rate however slow the cluster is.
  Dividing by the whole time would understate every short or `approval` run. The manual now says so.
- The `refusal` latency starts when the attempt is sent, not when it was scheduled.
- The simulator does not notice a saga that skips its approval without calling the endpoint, or a hold above the amount plus the fee.
  `verify` checks both.

## Bugs in speed changes

Reading each speed change found these before a release. The first two have regression tests; the third was checked on a local cluster.

| Change | Bug |
|---|---|
| Event loops wrap their handler to pace polling | The gateway recognized NIO by the handler's class, so a node without the epoll library could not bind its port. |
| UUID keys are parsed from their Latin-1 bytes | A surrogate pair becomes one byte. A UUID-shaped key with an emoji threw in `KeyCodec`, which runs on a worker and would halt the node. |
| A watchdog ends a launcher's processes | `dev add-node` and `dev replace-node` did not detach their nodes, so the watchdog would kill them when the command exited. |

The load generator now compares an unfinished answer with the outcome known when its request was sent. That is as strict as the
promise: a read need not reflect an outcome that was acknowledged after it began.

For compatibility, five nodes of 09e09ab wrote data at 200 transfers/s. Two were restarted on 42dc9a9 for a second run, one of them was
rolled back, and a third was replaced by an empty node of the new version. The checks of both runs and the deep audit passed, and no
node logged a state hash mismatch.

## Changed checks

The four corrections in [simulator.md](simulator.md) and two changed tests were reviewed from their diffs.

| Change | Verdict |
|---|---|
| The history check waits for delayed frames | As strict. A write with an unknown outcome may commit late, and no assertion changed. Overdue sagas are still caught by the liveness phases before it. |
| The final ledger is read with confirmed reads | As strict. Local reads promise nothing, and the reader waits until all replicas serve, so each site still answers for itself. |
| `SYNCED_BEFORE_COMMIT` counts replayed records | Stricter than before, since the check is new. It counts a record only if its position and bytes match. It trusts that replay syncs, and equal payloads can hide a violation. |
| A node restarts after a checkpoint bit flips during loading | Narrowly weaker, and correct: stopping is the specified behaviour. It applies only if a checkpoint bit flipped during that process's life, but it does not compare the shard. |
| `VotingTest` syncs before it expects the end of a recovery | Stricter: it adds an assertion and keeps the others. |
| `LoadShedderTest` replaced a simulator scenario | Weaker: nothing checked that a shed request gets `OVERLOADED`. `RequestDispatcherTest` now does. The one line in `Node` that reports the delay has no unit test. |

## The first whole run of `.ci/run`

It took 16 minutes on six cores of a host with a load average of 70 to 140, with two test clusters at a time. One test failed:
`ClientCommandsTest.managesAccounts` got `outcome_unknown` after its 10 s of retries, while the nodes' logs show them losing their quorum
repeatedly. CPU starvation is the likely cause. The timeout is unchanged; the build now runs one cluster per eight cores.

## Two test failures on a loaded host

`NodeTest.answersOpenRequestBeforeGracefulStopEnds` once got a 504 at idle priority. Stopping its JVM for 1.0 or 1.5 s while the request is
open gives the same failure, and 0.3 s does not. A pause beyond the 700 ms failure timeout makes a stopping node give up the request, with an
answer that the API permits. The original failure has no record of a pause. The test is unchanged.

`DistributionIT.runsTheDemo` once failed at idle priority and a load average of 65. Its cause is not established. It passed in every later run
of the suite, one of them on two cores.

## Review of 0.3.0

A model that had not written the code reviewed the 69,000 lines added since e83cf72. Searches covered all of them: a duplicate detector, unreferenced methods and
fields in the bytecode, method names, diary comments, references to the development environment, and names in the manual that the code lacks. It read about
60 files: export, the calls that span shards, the gateway's executor, the settings, the handlers, `Node` and `ShardReplica`. It did not read consensus, transport,
admission, storage, the archive, backup or the coordinator of groups.

| Finding | Change |
|---|---|
| `Settings` held its values and their format, and listed eleven components in nine copy methods | `SettingsCodec`, and one `copyWith` |
| Three calls each counted the pending replies of parallel reads | `RouteCall.submitRequests` |
| `ActorThread` and `CycleThread` had the same life cycle | `ParkingThread` |
| Three unused methods, a repeated file mode, and three names for the field that keeps a prefetch alive | Removed, shared and renamed |
| A 65th `Field` would silently share the bit of the first, and there are 51 | The class refuses to load |
| The example definition in `CONTRIBUTING.md` skipped the receiving bank's approval, and its step missed the legs of groups | Corrected |

The detector reported 568 pairs. Most of the first 170 are operation specs, picocli options and lists of fields. The [next review](#second-review-of-030) has what remains.
These repetitions are intended: the decoders of released levels must not follow the current ones, and the example endpoint has its own time parser so that it can be copied.

### A new stored field

A trial number on transfers and holds took four files: `Field`, `TransferAttributes`, `CreateTransfer` and `LedgerJson`. On five nodes it was returned, compared in a
retry, and read again from a completed transfer and an open hold after a restart. The recipes for a step and an operation worked on the same cluster.
Of the recipe for a feature level, only the definition was compiled, before its correction.

### Upgrades

`bin/test-upgrade` passed on 7e5f8653, with 4.7 to 6.9 s without a completed transfer. In addition, a cluster of each release was upgraded by the runbook while that
release's `bench` sent 1,000 sagas/s, which found no violation. Its tutorial, commands, Java client and TypeScript example then worked. So did groups, the receiving bank's
decision, statements, and the capture and refund of transfers from before the upgrade. The exported transfers and entries each summed to all 20,000 balances.
The exports were the same after the history had moved to an archive, and that of transfers also after a restore from it.

The upgrade steps lacked short pages of entries, the approval metrics' new label, the stricter exit code of `cluster status`, two constructors of the Java client, and
that users of 0.1.0 also need the steps of 0.2.0.

## Second review of 0.3.0

Another model that had not written the code reread the manual's pages on guarantees, the API, accounts, approvals, groups, admission, configuration, scaling, the network and the
Java client. It only searched the other pages for defaults.

| Area | Read | Not read |
|---|---|---|
| Groups, quotas, capacity, cuts | Nearly all | `GroupWindow`, `ResolveLegPayeeStep`, `CutAdvancer` |
| Admission | The controller, the queues and the write window | Load reports and their meters |
| Consensus | Roles, elections, replication, commits, leases, read barriers and links | Recovery, generations, the clock, degradation, the log and its replay |
| Transport | Both ends of a session, the congestion window, the cipher and `OutboundLink` | Parity, the choice of carrier, handshakes and TLS |
| Storage | The WAL, checkpoint files, `FileShardStore`, and the history's log and expiry | The key index, blocks, snapshot copies, the archive and backup |

It found no safety bug in the consensus, transport and storage code that it read.

| Limit that contradicted a promise | Result |
|---|---|
| One participant could halve the free heap three times | [Fixed](capacity.md#one-share-for-all-tables). Quotas and id ranges stay unset, for the reasons given there. |
| Snapshots were outside the memory plan | [Fixed](memory-plan.md#the-pages-of-snapshots), but not tried on a full node |
| A group's legs exceeded `open_sagas` | [Fixed](quota-denials.md#the-legs-of-a-group) |
| Another bank's groups slowed multi-account reads | [Fixed](transfer-groups.md#cuts) |
| A forced recovery lost a `credited` notice, or left a group partly paid | [The notice is repeated](transfer-groups.md#forced-recovery) if its transfer survives. The group is not repaired. |
| One bank's flood fills the links | [Reduced](fair-admission.md#a-flood-on-full-links), and still a limit |

| Finding | Change |
|---|---|
| `Node` wired everything in 560 lines | `NodeContext`, `NodeResources`, `NodeReplicas`, `NodeMonitoring` and `NodeApi`. The split at first registered the API threads with a watchdog that was already polling, which could halt a starting node. |
| `PaymentMachine` tested for `FencedWrite` three times | `KeyScope` |
| The gateway tested for `CreateTransfer`, `CreateTransferGroup` and `ExportHistory` | Requests declare those properties. `PayeeLookup` still names the request that it changes. |
| `SagaTable` also counted each participant's usage; `GroupQueries` also captured cuts | `SagaUsage`; `BranchCaptures` |
| In consensus, `generation` also meant a leader's count of rewinds | `rewindCount` |

A search of the sources for unreferenced names found only accessors that tests use, and none of the classes that the redesign replaced. These findings remain:

- `ShardReplica` has 500 lines. Its message switch and its snapshot installation each need most of its components, so a split would only pass them on.
- `SagaTable` also writes its snapshots, and `GroupCall` collects parallel responses itself, twice.
- `NodeContext` and `ParticipantQueue` each name two classes.

## Review of the changes after 08c8b287

A model that had not written them read the changes up to a428a9b2: consensus, replicas, payments, storage, backup, admission, most of the transport and the clients, all tests and the
manual. It did not read the console, the metrics classes or most of the split of `Node`. It found no path to a wrong balance or to lost data, and no change to the replay of levels 1 and 2.

| Finding | Change |
|---|---|
| `haproxy.cfg` repeated every small request with an `Idempotency-Key`, although batches, new tokens and releases of holds ignore that header | It names the routes. `HaproxyConfigTest` failed before. |
| A regeneration had replaced the golden bytes of the released `QuotaRequest`, as earlier ones had those of several writes | `ReleasedBytesTest` reads a copy that is never regenerated. |
| The upgrade step for `retention_hours` omitted that `history_days` must cover `key_hours` | Added |

`bin/test-upgrade` [passed](compatibility-fixtures.md#upgrades-from-the-released-binaries) on 7006193a. A cluster of each release with `retention_hours` also followed the changelog's steps. It kept its history, wrote
nothing to the archive without a key, and had a restorable cut 7 s after it got one. That cut and the release's own backup were both restored.

| Changed check | Verdict |
|---|---|
| The simulator's `QuotaChecker`, `ContinuousBackupTest`, the console's audit mismatch, the memory alert | Stricter |
| `ArchiveScenarioTest` checks the outage first | As strict: all three assertions remain. |
| `WriteWindowTest` expects 12 instead of 384 at 1 write/s | As strict for the new rule: both sizes are exact, and the window must regain 384. |
| Retention tests expect no `history_days`; pins of peer frames and lanes | As strict. They follow intended changes, and no peer frame is stored. |
| The test that refused a backup in clear text is gone | Its subject is gone too. A node without a key now writes nothing, which a new test checks. |
| `bench` skips lookups of keys that may have expired, and the accounts of those whose outcome is unknown | Weaker, and necessarily so. It applies only to sagas older than `key_hours` less 3 minutes. |

One risk remains, by reading: no limit counts the scratch files of snapshots, so on a nearly full volume they compete with the WAL for the reserve.
