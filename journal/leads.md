# Leads and weak checks

Suspicions from reading the code, or from single observations, by models acting as independent testers and by the developers. None has been shown as a [bug](bugs/README.md) yet.

## Forced recovery

- Repeated credits wait on the heap. A reconciliation of more than 5,000 lost legs is untested.
- A payer's bank cannot tell whether a leg in `missing_legs` needs a retry or a new transfer, because only the payee's bank sees a missing debit.
- A generation that 0.3.0 starts counts as forced half of the time, because 0.3.0 records that nowhere. It can cause a needless wait or set-aside.
- A forced recovery does not use the replica that the source of an unfinished move retains; the command only names it.
- In one run beside a blocked shard, a credited leg ended as `expired` and kept its missing debit. It resembles the open case of [F79](bugs/F79-declined-retry-binds-the-key.md), and was not traced.
- If the recovery loses the rotation of the token that forced it, the command omits its report of lost controls.
- `force-recovery` prints "Forced" also when the consent then lapses.

## Memory and disks

- No limit counts the scratch files of checkpoints and backups, and `exceedsWalLimit` ignores the WAL's padding.
- A follower whose history and checkpoints lag accumulates them on the heap. Parts of the memory plan can borrow the same bytes.
- Manual moves check no heap room. `rebalance` and `move-shard` wait for a dead destination without a timeout, and a redirected move releases the old replica before the new copy ends.
- ENOSPC from a sync, or on NFS, still halts a node. Waiting for space was run only on tmpfs. SIGTERM during a start that waits exits with 143.
- With a full log memory in all sites, every replica is `slow`, and a stopping node has no successor. Other sites then answered 503 or 504 in three runs on busy cores, where 0.3.0 answered 429 in two.
- Reads that fail in all five sites can move a shard twice in 30 s. A stalled leader may find no successor while all its peers are `degraded`.

## Archive

- Untested: reads by id through merged indexes after keys expire, rehearsals beside a live cluster, and cursors after two restores.
- After a restore without the key file, the new cluster shares the source's archive under another key, so `archive reencrypt` fails there.
- A block whose key id and other bytes are both damaged looks like a missing key, and would block releases.

## API and clients

- A blank line above 16 KiB gets 413, and so has an index. `?key=` with invalid UTF-8 matches U+FFFD. Valid times with a leap second or ten fraction digits get 400.
- A group of 100 legs whose metadata needs escapes can exceed the 16 KiB of a batch line, which the Java client always uses.
- On three starved cores, a flood of valid reads stalls an API thread for over 1 s, and other banks' freezes then get 503. 0.3.0 does the same; on eight cores neither does.
- A slowly rising flood got a steady, retrying bank refused, and both together reached only half of the capacity. 0.3.0 does the same. `FloodDetector` counts retries as demand.
- At `max_connections`, a running connection is closed if the largest caller's 256 oldest are busy. `ReadPacer` counts TLS handshakes as read time.
- With four clusters on five cores, two refused approval lines per second expired 6 to 14% of the valid payments; with two clusters none. The tester's endpoint was not ruled out.
- The example endpoint starts every late verdict at its first node, so a paused one costs each 2.2 s. `GET /v1/losses` takes 5 to 7 s on 60 idle shards.
- Under a small quota, large groups got an unexplained `overloaded`, and another bank did once beside a payroll.
- HAProxy's repetitions after 1.1 s may amplify an overload. It refuses `?ids=` with 1,000 long ids.

## Clocks

- After a reboot with three sites, two fast clocks can move log time if it is already ahead.

## Barely tested

Faults behind proxies, a full ledger heap, large index merges, the client on Java 21, and container limits.

## Weak checks

- `verify` checks nothing for P11, and `verify --cluster` nothing for P12. Its `AccountRuleCheck` lacks one documented exception, and can raise a false alarm.
- CI does not run `ReleasedBinariesTest`. `DirectoryObjectStoreTest`'s case of a denied directory is skipped as root.
- [Six tests](bugs/T5-unstable-tests.md) have failed without a proven cause. `FormatFixtureTest` has a fixed cluster id, so two checkouts that run it at once share their witnesses.
- Unexplained, each seen once: 1,003 answers of 504 in a flood on a cold cluster, an `InterruptedException` from the CLI, benchmark runs that never reported, and a `cluster status` that did not end within 60 s.
