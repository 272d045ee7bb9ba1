# Leads and weak checks

Suspicions from reading the code, or from single observations, by models acting as independent testers and by the developers. None has been shown as a [bug](bugs/README.md) yet.

## Forced recovery

- Repeated credits wait on the heap. A finalization that only some shards keep can be lost. A lost captured hold needs a new accept.
- Records of surviving legs expire after 91 days, so a later retry of a lost group pays them again.
- An event cursor is unchecked if retention has deleted the 256 bytes before any of its offsets.
- A `force-recovery` that had no effect may stay armed.
- A suspension arrives as a message, so it may bypass `ReconciliationGuard` and abort a group whose commit was lost.
- If a map change closes a fenced replica at the same moment, `stopGroup` returns null, and its files may be deleted instead of set aside.
- A generation that 0.3.0 or a restore starts counts as forced half of the time, which can cause [F85](bugs/F85-unreconciled-peer-delays-timers.md) or a needless set-aside.
- [K4](bugs/K4-last-entries-are-truncated.md) may remain for an unforced generation after two undetected rollbacks.

## Memory and disks

- No limit counts the scratch files of checkpoints and backups, and `exceedsWalLimit` ignores the WAL's padding.
- A follower whose history and checkpoints lag accumulates them on the heap. Parts of the memory plan can borrow the same bytes.
- Manual moves check no heap room. `rebalance` and `move-shard` wait for a dead destination without a timeout, and a redirected move releases the old replica before the new copy ends.
- Removing a replica writes its log first, which may halt a node with a full disk.
- With a full log memory in all sites, every replica is `slow`, and a stopping node has no successor. Other sites then answered 503 or 504 in three runs on busy cores, where 0.3.0 answered 429 in two.
- An owner whose reads fail only after 700 ms stays `healthy`.
- Reads that fail in all five sites can move a shard twice in 30 s. A stalled leader may find no successor while all its peers are `degraded`.

## Archive

- With a hung archive, a refund repeats its read of 10 s two or three times.
- Untested: reads by id through merged indexes after keys expire, rehearsals beside a live cluster, cursors after two restores, and a segment with a damaged key id.
- A retired S3 endpoint that hangs is tried before the archive that has the copy. One unreadable object may stop the failover of uploads from a site whose downloads fail.
- Pins that a `restore` wrote as root, or a foreign file with a numeric name in `nodes/`, may make `archive reencrypt` fail.
- A foreign directory that the user cannot list aborts `archive reencrypt`. `backup --output` refuses a volume that has only `lost+found`.

## API and clients

- A declined deposit or sweep may be visible to the payee's bank.
- A blank line above 16 KiB shifts the later indexes of a batch. `?key=` with invalid UTF-8 matches U+FFFD. Valid times with a leap second or ten fraction digits get 400.
- Time in the Java client's upload queue counts against `retryTimeout`. `cancel` may return true while a function runs after `applyToEither` or an intermediate `completeOnTimeout`.
- On three starved cores, a flood of valid reads stalls an API thread for over 1 s, and other banks' freezes then get 503. 0.3.0 does the same; on eight cores neither does.
- Thousands of single reads by a viewer could get an admin's read of several shards a 429, because `FanOutQueue` alternates by request and not by token.
- At `max_connections`, a running connection is closed if the largest caller's 256 oldest are busy. `ReadPacer` counts TLS handshakes as read time.
- A valid approval call that fails alone twice queues with the always-refused ones, and could expire. `GET /v1/losses` takes 5 to 7 s on 60 idle shards.
- `AdminClient` uses only the first address of a host name.
- HAProxy may repeat a keyed unfreeze with a new deadline after its client has left, and its repetitions after 1.1 s may amplify an overload. It refuses `?ids=` with 1,000 long ids.

## Barely tested

Faults with TLS or behind proxies, certificate expiry, a full ledger heap, all disks filling together, large index merges, a crash during an upgrade's first start, the client on Java 21, and container limits.

## Weak checks

- `AdmissionControllerTest` requires 70% goodput, where it once required 90%, and skips a flood's first 6 s. `RereplicationScenarioTest` has lost its delay of 50 ms.
- The simulator's `AccountRuleChecker` and freeze rule were relaxed after a violation. `verify` checks nothing for P11, and `verify --cluster` nothing for P12.
- CI does not run `ReleasedBinariesTest`, and can skip the sync test of `LocalFilesTest`.
- These have failed without a proven cause: `DistributionIT.runsTheDemo`, `ClientCommandsTest.managesAccounts`, `ReverseProxyTest`, `JavaClientTest`'s pause case, `TutorialTest`,
  `BandwidthScenarioTest` with other seeds, and `ContinuousBackupTest.restoresToTimeWithinTheOutage`.
