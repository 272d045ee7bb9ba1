# The changes of 0.2.0 to 0.4.0 in full

The [changelog](../CHANGELOG.md) has the summary, and [Upgrade](../docs/upgrade.md) the steps that still apply.

## 0.4.0

This release corrects bugs, several of which could pay twice or lose history.

The [upgrade page](../docs/upgrade.md#from-030-or-earlier) has the steps for users of earlier releases.

### Fixed

Wrong payments and lost data:

- With an archive, a site that returned by a snapshot dated that history too early. Retries could pay twice, history could be deleted early, and exports could omit rows. Stored times are corrected.
- The command line no longer corrupts non-ASCII keys, which made different payments share a key and a retry pay twice.
- A read error at a node's start fails the start. It counted as damage, so intact data was deleted.
- A transfer that would raise `held` to 2^56 is declined with `capacity_exceeded`. It halted every replica of its shard; the [upgrade page](../docs/upgrade.md) says how to resume.
- A balance of 2^56, which only forced recoveries allow, no longer halts its shard, nor does such an amount in the data of 0.1.0 or 0.2.0.
- An unfreeze that waited at a paused node, or that got 504, no longer undoes a later freeze. A pause below 1 s needs *level 4*.
- A freeze or closure is answered once the groups that the account pays in are decided. A suspension fails the bank's uncommitted groups (*level 4*).
- A keyed freeze or tighter limit at a full disk share stores its key (*level 4*).
- A group's key expires `key_hours` after the group's end, not after that of its first leg. `history_days` keeps that leg as long (*level 4*).
- A replaced node that has rebooted counts as a lost disk, so three lost copies block the shard instead of losing writes. A redirected move keeps the old replica until a copy ends.
- A site that returns after a recovery from reboots keeps the entries that the recovery lacks in `abandoned-tail-` files. They were acknowledged only if two machines were restored from snapshots.
- A page repair or a resumed snapshot copy no longer stores history of an abandoned generation.
- The Java client reports an unknown outcome after a TLS handshake that can have followed the request.
- A cancelled chain of the Java client starts no further payment, and `cancel` returns false while one of its functions runs.

Forced recoveries:

- A transfer whose credit survived is no longer compensated. Its retry debits at once, or gets 409 without an effect (*level 4*).
- A refund that lost its debit cannot be paid again under another key, and the retry of a lost group pays no leg twice and debits each leg that kept its credit (*level 4*).
- A group whose commit another shard still knows completes. Losses are found although the shards' log times differ, and lost credits are repeated after any number of new accounts. The issuance cap is recounted, and a lost token does not act for a new participant. All need *level 4*.
- The retry of a group with a missing leg pays no other leg again after `key_hours`, and reports no paid leg as `compensated` during or after `audit resolve` (*level 4*).
- A group no longer commits on votes that a lost abort had ended, and a freeze or suspension aborts it also across a recovery (*level 4*).
- An event cursor that covers lost writes is refused even if another shard's history was deleted (*level 4*).
- A committed group pays its legs although a vote was lost or only a credit shows the commit, and no leg is refused before its shard knows whether its credit survived (*level 4*).
- A committed leg that lost its vote is paid despite a limit, a full shard, its participant's freeze or closure, or a closed payee (*level 4*).
- A node that returns after a forced recovery no longer undoes it because of earlier reboots, and no longer makes healthy replicas count as lost. A second recovery from reboots within 20 s, with a site away, waits for the rest of that time.
- A shard no longer reuses an issuance allowance whose return was lost, and a lost operator's token cannot act as a new one (*level 4*).
- A group's retry waits, or gets 429, while a leg with a missing debit is being reconciled (*level 4*).
- A node that returns after a forced recovery no longer reverts later changes of nodes, addresses, drains or moves, nor removes the recovered replicas. A returning node that is no member any more learns that, and gives up its replicas. Repeat the lost changes of the cluster map. After a recovery without all sites, the cluster map's version has 11 digits.
- The recovery uses the source of an unfinished move, and `force-recovery` says when it has lost its own token.
- A replica that may hold lost writes is set aside, also if it was replaced, was being removed or had not recorded its last commits.
- A forced recovery waits for a running site whose disk or link is slow, or that is still starting. It lost the writes that only that site had. A command that had no effect no longer loses writes later. If a disk hangs for good, stop its node.
- A hung disk at one site no longer blocks the recovery of the other four. Reconciliation, and refunds of recent transfers after a reboot, no longer need the archive.
- A token that is revoked before its request's body arrives no longer forces a recovery. A node without a quorum learns revoked operator tokens from its peers.

Backup and archive:

- `restore` and `archive status` refuse a backup whose unexpired keys `history_days` has since deleted.
- `archive status` and `backup_age_seconds` report only cuts whose parts and history exist, and the nodes replace what is missing. The age no longer resets at a restart, and grows while any shard is unavailable. Nothing is uploaded to an unmounted directory.
- A restore has the configuration of its cut, not that of the last daily base.
- `archive reencrypt` fails while a former archive has history under an old key, rewrites no foreign file, and keeps each file's owner.
- History stays readable after several changes of the archive, and leaves the nodes only once its archived index is verified too.
- Foreign files and S3 directory objects neither stop the backup nor get deleted. Uploads continue behind a hung former mount, and if one site has no endpoint or cannot download. Blank S3 credentials no longer halt a node.
- Archived reads that queue behind others get 429 instead of 424.
- `restore --backup DIRECTORY --archive URL` restores a full backup whose archive was retired. A full backup needs `--key-file` only if history had left the nodes.
- A segment with a damaged key id is uploaded again. History is read from a copy while a retired archive hangs, and clients' reads of an unreadable object do not stop the failover of uploads.
- `restore --archive` applies to all shards even if a change of the retention was in flight at the cut. Directories that root creates in an archive get their parent's owner. A node drops archived history even if the index of a parent is lost.
- An object that fails its reads, as on a bad sector, is replaced like a damaged one; nodes may write `<cluster id>/controls/` for that diagnosis. An outage of the current archive no longer counts as a loss of objects that were copied from a retired one.
- A restore from a copy of the archive keeps the history that the source has since deleted in the original.
- An upload that outlasts a key rotation is repeated with the new key, and each shard uploads a new base after a key is removed. Neither a replaced segment nor a node with an outdated key makes `archive reencrypt` fail.
- `backup` waits for the reconciliation after a forced recovery, and `restore` warns instead of pinning history in an empty mount point.
- Expired history leaves the archive one to two minutes later, so that reads in progress do not get 424. `restore --time` skips an unreadable log object whose entries the next one has.
- `backup --output` and a new node accept a volume that has only `lost+found`.

Wrong answers:

- A statement or export waits until the log has passed its `to`, and so omits no record.
- A refund or its retry no longer gets 404, 409 or a lasting 429 from a lagging replica.
- On an idle shard, confirmed reads no longer show the previous day's `daily_used` or find expired keys.
- An accept of another amount gets 409 only if the hold completes.
- A participant whose open and waiting transfers are within its quota never gets `quota_exceeded`. An expired group's `failed_leg` is its first leg that was not ready. A retried account creation adds no audit record. All three need *level 4*.
- After a restart with three sites, nodes no longer follow a clock that is behind the log, nor any single wrong clock unless the host has rebooted. No single clock that runs fast puts log time ahead. A node removes its host's NTP slew from log time, and delayed clock samples no longer leave it late.
- After three clocks were ahead, all nodes share the lead of log time, so that updates and groups work.
- An idle shard with an archive no longer reports `truncated` for a range inside `history_days`. A reused key gets 422 after a failover too, and a stale verdict that had no effect gets 409 (*level 4*).
- A partly captured hold shows the fee of its captured amount while it is `crediting`.
- A long blank batch line gets no index, and time ranges accept leap seconds and long fractions.
- `/readyz?caught_up=true` fails until every replica in the cluster map serves, and `/readyz` fails if the data directory was deleted.
- An event stream ends with its error line 5 s after a shard's last answer. That could take 12 s or more.
- The console shows an outage, a recovery's losses and the age of its figures correctly.
- Behind nginx, a stream that the node does not finish ends with an error. A stopping node waits up to 60 s for its open requests, and for its clients to read their responses.

One bank's or one site's effect on the others:

- One bank's undelivered notices no longer get other banks' payments declined with `AB08` (*level 4*), and its large writes no longer get a light sender 429 from their shard.
- Chosen account limits, colliding metadata keys, unread responses and concurrent key searches no longer stall or stop a node, a stream, an export or the example endpoint.
- A bank's large groups, invalid batch lines, idle connections, lists, multi-account reads, refunds of unknown ids and slowly chunked approval responses no longer delay or exclude other banks.
- One bank's streams at archived cursors no longer delay the start of other banks' streams.
- Large batches of multi-account reads, positions and other reports make progress.
- An overload limits a flooding bank before a lighter steady one, and a large steady bank is not limited for the backlog of a takeover. One bank's timeouts keep no other from a healthy replica, and a viewer's reads do not time out an admin's.
- When a flood fills a shard, the heaviest participant is refused, and other banks' writes are repeated for up to 5 s. A flood of reads no longer gets other banks' freezes refused, and the gateway admits a freeze or closure before new writes.
- Floods of accounts on a nearly full heap, and a day's flood of transfers, leave room for other banks. While one bank has reached its share of the heap, a fortieth of the state limit is kept for banks with little state, so others are refused that much earlier (*level 4*).
- Nodes that all lack CPU time keep their shards through pauses below a lease, and a starved node hands over its shards also while another is degraded.
- Links that are full in both directions no longer build queues that end leases. A longer route is recognized two round trips later.
- Short pauses of other nodes fail no request while a site is down. Connections without a token do not displace a new client from another address.
- An owner whose reads fail, whose disk is too slow for its checkpoints, or that runs only in short bursts hands over its shards. Hung history reads go to another site after 5 s.
- A returning owner no longer answers 503 for a healthy shard, and an isolated node no longer answers its first transfer with 504.
- Event streams and group retries work, or fail with an error, while another node of the site is cut off.
- A dead machine, or one nearly full disk after a change of owner, causes no `capacity_exceeded` elsewhere. A running copy of a node no longer takes shards from its site.
- After a total power loss, shards stay on replicas that have replayed their logs, and a refund no longer stalls its batch.

Operation:

- A node no longer halts if export pages were queued when it installed a snapshot, or crashes on a damaged ahead-of-time cache.
- A node with a large shard no longer runs out of heap when it installs a snapshot.
- With one site away, a shard that is moving resumes after a total power loss, and after a restart of the destination (*level 4*).
- A node whose local volume has no space waits for some, instead of halting.
- Snapshot and log copies finish on links of 0.5 Mbit/s, and leave a source that cannot read.
- A resumed node no longer applies a `cluster` command that has timed out, such as an undrain after a later drain.
- An empty node joins although every initial machine has been replaced, and a peer's changed address is seen within a second.
- `remove-node` and `rebalance --exclude` send no shard to a dead node. `remove-node` cancels waiting moves to the node. A repeated one waits for unfinished copies, and fails if their destination does not answer for `--retry-timeout-s`.
- Nodes refuse a certificate chain that their peers cannot verify, and `--authority retire` keeps an operator's own authority. Peer connections under a retired authority end without a restart; upgrade all nodes before you change it.
- Approvals reach a distant HTTPS endpoint, and a line that an endpoint always refuses blocks no other. An endpoint's response may have 32 KiB of headers. The example endpoint repeats a verdict until its deadline, also after a proxy's error, and keeps the path of its URL.

Clients and commands:

- The Java client no longer duplicates its batches on a slow uplink, and counts `retryTimeout` from an operation's first attempt. It and all commands try every address of a host name.
- Option values may start with `-h` or `-V`, and such a positional argument is refused instead of printing the version. The HAProxy setup forwards a read of 1,000 long ids.
- `bench` reports how long interrupted sagas take after an outage, and no longer counts its endpoint's delay as a slow decision. `verify` accepts a credit approval that follows a reopening.
- Parquet exports work with a `noexec` temporary directory, and reads with a full installation volume. Error fields have ASCII digits in every locale.
- `bench` writes every violation to `<output>.violations.log`, counts a 424 as a miss, and reads a sample of the sagas older than `key_hours` by id. `--base-port 0` no longer takes the ports of a stopped cluster.

## 0.3.0

The [upgrade page](../docs/upgrade.md#from-020-or-earlier) has the steps for users of earlier releases.

### Added

Payments and accounts:

- [Transfer groups](../docs/transfer-groups.md) run the legs of a split or a currency exchange, all or none.
- The receiving bank can [approve each credit](../docs/approvals.md) at its `credit_approval_url`, and is told the outcome.
- [Transfer fields](../docs/payments.md): `metadata`, `currency`, `reason_code`, `payer_participant`, `payee_participant` and `refunded_amount`.
- The payer's participant can [void](../docs/payments.md#holds) a `voidable` hold, and `GET /v1/events?include=holds` reports holds when they become `held`.
- [Statements](../docs/export.md#statements) by time have the counterparty, fee and reference. [`export`](../docs/export.md#export-files) writes transfers, entries or balances to Parquet or CSV.
- [Accounts and participants](../docs/accounts.md): account lists, versions, id ranges, positions for settlement, suspension and usage.
- [Updates](../docs/api.md#updates) take an optional key, so the Java client and the commands can retry them at another site. `PATCH /v1/participants/{name}` never creates a participant.
- Batches have `put_fee`, and send [keep-alive lines](../docs/api.md#keep-alive-lines) on request, as event streams do. `transfer events` and the Java client's
  `openEventReader` read the stream.

Operation:

- Old history can move to an [archive](../docs/archive.md) in a directory or an S3-compatible bucket, where it stays readable and is checked for damage. A request that needs an unreadable
  object gets 424 `archive_unavailable`.
- [Continuous backup](../docs/backup.md#continuous-backup) to that archive, with a restore to a point in time, rehearsals and [encryption](../docs/backup.md#encryption).
- [Named operators](../docs/access.md) with roles, an [audit log](../docs/access.md#audit-log), and the [rotation of signing secrets](../docs/access.md#rotate-a-signing-secret). An endpoint
  must accept several `v1` signatures before its first rotation.
- Nodes load changed [certificates](../docs/certificates.md) without a restart, and `cluster renew-certificates` renews them or changes the authority.
- [Monitoring](../docs/monitoring.md): a Grafana dashboard, JSON logs, more alerts, and one [health state](../docs/internals/consensus.md#health) per node.
- Every site audits its own replicas each minute, and `SagaledgerAuditMismatch` ends when the audit passes again. One wrong clock no longer affects the
  metrics of sagas or the time in approval signatures.
- The [console](../docs/monitoring.md#console) has one search box and a list of incidents. It finds a key without its account, as do `GET /v1/key-search` and `transfer search`.
- `audit losses` lists what a forced recovery lost, and `audit resolve` books it to an account. Losses that 0.2.0 only counted have payee 0.
  `cluster force-recovery` says which revocations, freezes and limits to repeat.
- The runbook has a [rollback](../docs/upgrade.md#roll-back), and a recovery without loss for machines that return at new addresses.
- Nodes start from an [ahead-of-time cache](../docs/installation.md#the-ahead-of-time-cache).

Documentation and testing:

- A [tutorial](../docs/tutorial.md) with three banks, and a [glossary](../docs/glossary.md).
- [Promise P12](../docs/guarantees.md): a fault in one site fails no request at the others. `verify` checks it. `verify` and `dev fault` can inject more faults of sites and networks.
- [`bench`](../docs/benchmarking.md) gives a verdict, reports the bytes written, and has bursts, skewed payers and the `instant` workload. `bench-client` measures the Java client.

### Changed

- A node that is short of cores runs its sockets, consensus and workers in [one cycle](../docs/internals/architecture.md#threads), which needs less CPU.
- Packet loss of up to 20% adds little latency, because several lost datagrams at a time are repaired without a round trip.
- Snapshots and catching up use only the bandwidth that new entries leave.
- A pause of a peer, or a delay on an idle link, no longer shrinks the link's congestion window, which delayed the next burst by seconds.
- A batch with a `Content-Length` is slowed instead of refused for load, and so are a streamed payroll and all streams on a cluster that has just
  started. A sudden load of one participant is limited only when it delays others. One slow site or link no longer causes refusals.
- Logs, requests, peer traffic and the snapshots of checkpoints and backups share [one memory plan](../docs/scaling.md#heap), so the budget for requests shrinks as the state grows.
- A new transfer takes about 90 bytes of disk instead of 166, and large shards write fewer checkpoints. Existing history is not rewritten.
- HTTP/2 requests, batch lines and events need less CPU in the API threads.
- One nearly full disk refuses nothing while the other four sites serve. Full disks also refuse new accounts.
- A new Java client or command finds a ready node before its first request, and the [HAProxy setup](../docs/deployment.md#failover-with-haproxy) repeats a keyed payment after 1.1 s.

### Fixed

Wrong results:

- A paused or cut-off site no longer applies an old update after a later one, which could undo a freeze.
- The operator's change of a limit or status no longer erases the participant's, and a refund of a refund no longer bypasses limits and fees.
- A participant can freeze an account that the operator has closed, and close one that the operator has frozen. Its freeze is admitted in an overload.
- Concurrent requests that fit within a quota no longer get `quota_exceeded`.
- Two reboots in quick succession could be mistaken for a loss of data, and a fee sweep then completed without its fees.
- After a forced recovery, a lost credit is repeated, or else cannot be refunded; refunds get 429 until that is known. A retry no longer credits twice after 24 hours or beyond 100,000
  losses, and shares its refund total with the lost transfer. A hold from 0.1.0 repeats a lost lookup of its payee.
- After a forced recovery or a restore, new participants, tokens and transfers no longer get the ids of lost ones. A lost token could act for a
  new participant, and a transfer could inherit the refunds of a lost one.

Availability:

- A node that lacks CPU time hands over its shards, and no longer makes the other sites answer 429. Neither does a busy host under a light load.
- A node with a hung worker, disk or log output, or with a full disk, hands over its shards and keeps running. One bad link, or a site that
  returns after a power cut, causes no 429 elsewhere. Neither idle connections nor a long history can exhaust a node's file descriptors.
- A site that loses packets while its UDP is blocked hands over its shards. So does a node with a blocked storage thread (`storage_stalled`) or API thread.
- Payments continue when a firewall silently drops the TCP connections between sites, or a path drops large TCP or UDP packets without ICMP.
  The node logs it, and [metrics](../docs/internals/network.md#when-tcp-or-udp-fails) show it. Replayed datagrams are discarded.
- A deep audit no longer copies the tables, so overlapping audits need no additional memory.
- Payments continue, more slowly, when all links between sites suddenly lack bandwidth.
- A write that is lost on its way to another site is sent again, instead of getting 504.
- Approval posts fail over between the addresses of a host name, and are repeated on a new connection after 1 s without a response. Large,
  slow responses no longer exhaust a node's memory.
- After a total power loss, four sites wait 2 s instead of 10 s for a fifth whose nodes do not run, and the clients' retries no longer delay the recovery.
  A starting node answers payments with 503 until the interrupted sagas have ended, for at most 10 s after the first shard answers.
- A node keeps a replica that was re-replicated until its replacement has recovered, and resumes with it if that recovery is blocked.
- A move that waits to switch no longer blocks the re-replication of its shard, and is cancelled if drains rule it out.
- A client that opened thousands of connections at once could fail to complete any of them. Failed TLS handshakes no longer fill the log.
- A participant's accounts, open sagas and refunds have one share of the heap. It could take half of what was free for each of them in turn.
- A burst of transfers with long texts waits at its replica, instead of filling the links until requests get 504.
- The response to a forwarded batch starts with its first result, because a busy Caddy could otherwise return it empty.
- Lists of holds, releases and freezes no longer scan the sagas of other participants, which delayed every payment.
- Writes that are refused with `capacity_exceeded` no longer fill the disk, and neither does catching up on a nearly full volume.
- A node answers a request with an unknown operation code with an error, instead of halting.

Clients and commands:

- The Java client retries while its process has no free file descriptors. Its operations never completed.
- The Java client's `listEvents` no longer reads the whole backlog for each page.
- The Java client and the command line leave a site that is cut off or paused, and a connection that went silent, within a second. An event
  stream ends as soon as its node loses its quorum.
- `add-node` and `replace-node` issued an invalid certificate if `ca.key` did not belong to the first authority in `ca.crt`.
- `bench` no longer reports expired keys as violations in a run that outlasts `key_hours`.
- `restore` prints the retention that applies, and accepts a backup whose log time is ahead because clocks once were.
- A drain, move or address change that would leave a shard without a working majority is refused.

## 0.2.0

The [upgrade page](../docs/upgrade.md#from-010) has the steps for users of earlier releases.

### Added

- `verify` checks visibility, hold lists, fee sweeps, the operator's limits and freezes, and keys in every form.
- `GET /v1/holds` lists open holds, `GET /v1/fees/{currency}/accrued` sums the accrued fees, `POST /v1/fees/{currency}/sweeps` moves them
  to an account, and `GET` and `PUT /v1/retention` separate the periods of keys and history. Each is also a batch operation, a method
  of the Java client and a command.
- Participants can have `quotas` of accounts and open sagas, and `POST /v1/participants/{name}/holds/release` rejects a participant's
  holds. A write beyond a quota or a node's heap or disk gets 429 `quota_exceeded` or `capacity_exceeded`.
- The metrics `state_bytes` and `state_limit_bytes`, with an alert, show how full the heap is. `verify` has the fault `runaway_bank`.
- A batch can contain `put_participant`, and `transfer verdict` resolves a pending approval.
- `dev fault` and `bench --fault` have the actions `delay=MS`, `loss=PERCENT` and `bandwidth=MBIT_S`. `verify` has the faults `packet_loss`,
  `bandwidth_limit` and `sick_node`.
- Metrics and alerts for full, lossy and UDP-blocked links, and for degraded nodes.
- `sagaledger cluster finalize-upgrade` activates a release's feature level once every node runs it. `GET /v1/status` has `feature_level`
  and each node's `version` and `max_feature_level`, and `cluster status` shows the versions. A node that lacks the level exits with 78.
- `bench --workload noisy-neighbor` measures the other participants while one floods with writes, holds, decisions, accounts or entry pages.
- The Java client has `listEvents`, `startHold` and `withLocalReads`, and its exception has the problem's `detail` and `field`.
- After a total power loss, or any reboots, four sites resume without the fifth after 10 s. Each node keeps a disk witness for this in its node
  directory, or in `disk_witness_directory`. Exclude that file from backups.
- `cluster force-recovery` without a node forces every blocked node.
- Metrics and alerts for blocked recoveries, set-aside replicas, wrong clocks and log time that is ahead.
- The nodes of a site rebuild the replicas of a machine that has been dead for `rereplication_delay_s` (10 minutes), if they have room.
  Drain a node before longer maintenance, or run `cluster rebalance` afterwards.
- `sagaledger --version`, a node's first log line and `version` in `GET /v1/status` report the build: `0.2.0+` and the commit.

### Changed

- Refund totals move from the heap to the history after a minute, so memory no longer grows with the number of refunded transfers.
- An overloaded cluster refuses its heaviest participants first, and limits a sudden flood from one participant within a second.
  A large batch can therefore get 429s sooner than before if other participants are active.
- A lost owner is replaced after 500 ms of silence instead of 700 ms.
- One [memory budget](../docs/api.md#memory), a quarter of the heap, replaces the fixed limits on unread results. The metrics
  `gateway_memory_reserved_bytes` and `gateway_memory_budget_bytes` report it.
- Compressed or UTF-16 bodies get 415, an unknown `Expect` gets 417, and conflicting `Authorization` headers or more than 128 header
  fields get 400. Absolute URLs as targets, long pipelines and `Expect: 100-continue` over HTTP/2 now work.
- Key filters no longer grow the heap with history. Only a shard's owner holds them, for unexpired keys and within a quarter of the heap.
- `/readyz` says whether this node is worth sending requests to. A blocked shard or a sick node elsewhere no longer fails it.
- A node's class path no longer has the load generator, the checker or the simulator.

### Fixed

- One participant's holds, accounts or writes could exhaust the heap of every node, again at each restart. The logs in memory, the replay
  of the WAL, multi-account reads and concurrent deep audits are now bounded too, and ended sagas free their memory.
- A transfer to a shard that cannot commit gets 503 before its money is held.
- A bank that created the missing payee of a hold could capture it, and a payee's bank saw the declines of other banks' customers.
- One key could pay twice when it was sent both in a batch line and in a header.
- A participant could remove the limits that the operator had set, and a `PUT` without a body removed a participant's approval URL.
- A transfer in `approving` could complete after the operator had frozen its payer. The operator may now refund from a frozen account.
- A verdict from a participant other than the payer's incremented `fenced_decisions`.
- Creating participants in bulk took quadratic time and made the cluster refuse payments.
- Packet loss between sites, or a full link, no longer changes owners or stops the cluster. A full link slows admission instead.
- A node that is slow, loses packets or stalls repeatedly [hands its shards over](../docs/internals/network.md#degraded-nodes), and gets them back with a backoff.
- A caller without a token, or one batch of large `list_entries` pages, could exhaust a node's memory. Netty is now 4.2.22.
- Behind HAProxy, nginx or Caddy, a batch could return status 200 with some or all results missing. Behind nginx, events were delayed.
- `cluster replace-node` reset the node's ports to 7100 and dropped its `listen_host`. It and `add-node` changed the cluster's files even
  when they failed. Without a quorum, `replace-node` now succeeds at the node's old address and changes nothing for a new one.
- Backup files, new data directories and witnesses are accessible only to their owner.
- A Java client from openapi-generator got 400 for an omitted optional body, and could not parse batch results.
- `bench` reported no violation for a saga or hold that exceeded its 30 s, or for a cluster whose holds no longer expired.
- A forced recovery of some shards left sagas open for ever. They now finish, and `GET /v1/audit` reports the loss in `losses`.
- A site that returned after `cluster force-recovery` kept serving its own version of the ledger. It now sets that data aside and rebuilds.
  After a recovery without all sites or a restore, a shard's epoch jumps to the Unix time in milliseconds.
- Two wrong clocks could move log time while two other sites were cut off, and no hold expired after the clocks were corrected.
- The first cursor of an event stream that was opened without one never expired, so resuming from it skipped deleted transfers.
  Such a cursor from an earlier version now gets 410 once any history has been deleted.
- A running event stream ended with 410 when the file that it was reading expired.
- After a forced recovery that lost writes, an event cursor that covered them could skip newer transfers. New cursors get 400.
- `restore` reset `retention_hours` to 24 and deleted the restored history, and a retry of an older key paid again. A restored cluster now
  has the source's retention, counted from the restore.
- `restore` reset `limits`, `tuning`, `worker_threads` and `approval_hosts`. A backup now records the configuration.
- `bench --cluster` killed the nodes that it had restarted when it exited.
- The Java client could close a connection that another of its requests was using, whose outcome was then unknown.
- The Java client could pay after `cancel` had returned true. It now returns true only if the operation has no effect.
- The Java client ignored interrupts while it waited for `maxOutstanding`, retried a response with an unknown enum value until its
  timeout, and reported a proxy's 4xx error page as an unknown outcome.
- The Java client and `--json` dropped `kind`, `refund_of` and several fields of the status. `--json` also prints a null `reason`,
  `next_cursor`, `transfer_id`, `approval_url` and `owner`, as the API does.

## Feature level 1, after 0.1.0

Stored data and peer messages stay compatible with 0.1.0, so nodes can be upgraded one at a time.

- The nodes of an overloaded cluster shed load together, and refuse reads, including local ones, sooner than writes.
  During an upgrade, only nodes of the same version do so.
- Fixed: a sudden overload could delay expiries by 10 s, beyond the limit of P2. A burst now waits before its sagas start, and an owner
  that falls behind hands over its shards.
- Fixed: a node could exhaust its heap when many checkpoints were due at once, as after a pause or on a slow disk.
- Fixed: a deep audit that overlapped with multi-account reads and a node failure could exhaust the heap of several nodes. During an
  upgrade, send deep audits to an upgraded node; another may answer 503.
- `backup` reads from further nodes when the preferred ones have too little heap for their snapshots. `GET /v1/backup` reports the sizes.
- `bench` counts a node of its own cluster that exits without an injected fault as a violation, and saves its log. Upgrade step: pass
  `--no-faults` if another process kills those nodes.
- Fixed: `bench --cluster` did not release holds whose creation or decision went unanswered.
- A starting node becomes ready after the rest of its site has caught up, or after waiting 10 s for that.
- `bench` counts a duplicate or malformed result as a violation.
- A returning site gets one shard back per second, after all its nodes have caught up. Catch-up and snapshots are paced more evenly.
- Small approval posts are 50 ms apart instead of 10 ms.
- Nodes run with lower inlining limits, which shortens a takeover.
- Nodes need less CPU per transfer, and keep their WAL, checkpoints and older history out of the page cache.
- `peer_proxy_within_site: false` limits `peer_proxy` to connections between sites.
- `bench --preload-keys` compares a cluster's speed before and after many keys, and `bench --merge` combines the reports of several generators.
- The API documents how a client can route requests by shard, and `bench --route-by-shard` does so.
- A busy node writes results to its clients once per batch interval, in fewer and larger packets.
- A node refuses to start if `key_hash_seed`, `shards` or `initial_nodes_per_site` differs from its data directory's, or if
  `witness_directory` is inside that directory. A directory of 0.1.0 records the values at its next start.
  Upgrade step: if the witness is inside the data directory, stop the node, move the witness out and change the key.
- The metrics `volume_bytes` and `volume_free_bytes` and the alert `SagaledgerDiskFilling` report a filling disk.
- Fixed: changing `worker_threads` after a drain or a shard move halted every node.
- Fixed: a replica of a very busy shard could install one snapshot after another without catching up.
- Fixed: a witness on a disk that is mounted over a tmpfs was not synced.
- Fixed: reusing a key just after its retention period could take 8 s per site. Keys now expire at the same log time on all replicas.
- Fixed: the Java client and the commands reported a proxy's 503 as having no effect. Its outcome is now unknown.
- Fixed: `init`, `restore` and `backup` did not sync the entry of a new output directory.
- The Java client and the commands refuse a port above 65535 and an empty certificate file. The error for a malformed cluster file or
  history names the file.
- `verify` also checks the cause of every compensation, and that each response has the requested transfer in a current, awaited state.
- `bench`: `meets_p99_target` counts refused approval sagas, and `--merge` refuses reports that were not measured at the same time.
