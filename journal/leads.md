# Leads and weak checks

Suspicions from reading the code, or from single observations, by models acting as independent testers and by the developers. None has been shown as a [bug](bugs/README.md) yet.

## Forced recovery

- Repeated credits wait on the heap. A reconciliation of more than 5,000 lost legs is untested.
- A payer's bank cannot tell whether a leg in `missing_legs` needs a retry or a new transfer, because only the payee's bank sees a missing debit.
- A generation that 0.3.0 starts counts as forced half of the time, because 0.3.0 records that nowhere. It can cause a needless wait or set-aside.
- A full backup is refused "after a forced recovery" whenever a channel is suspended, which also follows ordinary reboots.
- A source of a move whose API does not answer at the last poll of `force-recovery` counts as absent. `POST /v1/cluster/moves` accepts a move back to a dead source.
- A slice that replaces a log's tail with entries of a lower term, and ends before the generation's first entry, is not checked until that entry commits.
- Nodes exchange the operator tokens with the highest version. If a lost generation's clocks were ahead, its tokens could spread to the gateways; shards still refuse them.
- With a revoked token and no quorum, `force-recovery` reports only "no response".
- Below level 4, 2 and 14 credited payments ended as `expired` in two runs of a mixed cluster. They resemble [F23](bugs/F23-credited-transfer-is-compensated.md), and were not traced.

## Memory and disks

- No limit counts the scratch files of checkpoints and backups, and `exceedsWalLimit` ignores the WAL's padding.
- A follower whose history and checkpoints lag accumulates them on the heap. Parts of the memory plan can borrow the same bytes.
- Manual moves check no heap room.
- If one shard shrank and another grew by most of the state limit while a node was away, its snapshot installations can still exhaust its heap.
- ENOSPC from a sync, or on NFS, still halts a node. Waiting for space was run only on tmpfs. SIGTERM during a start that waits exits with 143.
- With a full log memory in all sites, every replica is `slow`, and a stopping node has no successor. Other sites then answered 503 or 504 in three runs on busy cores, where 0.3.0 answered 429 in two.
- Reads that fail in all five sites can move a shard twice in 30 s. A stalled leader may find no successor while all its peers are `degraded`.

## Archive

- Untested: reads by id through merged indexes after keys expire, rehearsals beside a live cluster, and cursors after two restores.
- After a restore without the key file, the new cluster shares the source's archive under another key, so `archive reencrypt` fails there.

## API and clients

- A group of 100 legs whose metadata needs escapes can exceed the 16 KiB of a batch line, which the Java client always uses.
- The example endpoint uses only the first address of a host name.
- At `max_connections`, a running connection is closed if the largest caller's 256 oldest are busy. `ReadPacer` counts TLS handshakes as read time.
- With four clusters on five cores, two refused approval lines per second expired 6 to 14% of the valid payments; with two clusters none. The tester's endpoint was not ruled out.
- `GET /v1/losses` takes 5 to 7 s on 60 idle shards.
- HAProxy's repetitions after 1.1 s may amplify an overload.
- A node that got SIGTERM under load answered up to 40 requests with 504 within seconds. Three 504s followed 26 to 30 s of waiting on three cores. Neither was traced.
- A partly captured hold shows the fee of its full amount while it is `crediting`.
- `storm` at 12,000/s had 46,539 misses in one of four runs on shared cores.

## Clocks

- With three sites and one slow clock, delayed samples may lower the estimate lastingly.
- After a reboot with three sites, two fast clocks can move log time if it is already ahead.

## Barely tested

Faults behind proxies, a full ledger heap, large index merges, the client on Java 21, and container limits.

## Weak checks

- `verify` checks nothing for P11, and `verify --cluster` nothing for P12. Its `AccountRuleCheck` can raise a false alarm if no response showed a saga `crediting` before a freeze.
- The consensus module's tests always store announcements, so only the simulator covers the recovery below level 4.
- CI does not run `ReleasedBinariesTest`.
- [Six tests](bugs/T5-unstable-tests.md) have failed without a proven cause.
- Unexplained, each seen once: 1,003 answers of 504 in a flood on a cold cluster, and a `cluster status` that did not end within 60 s.
