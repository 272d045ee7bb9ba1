# Compatibility fixtures

## Problem

The engine and the replica runtime are being rewritten, and everything that f2ea448 stored must open whole. `format-1.zip` had three
accounts, no compensated transfer, no cursor, no backup and no message in a channel, and its holds had long expired when a test opened it.

## Two fixtures

A cluster fixture alone cannot show that old log entries still give the same bytes: after an upgrade all five replicas run the new code,
and a difference appears only where one of them had checkpointed past the entry. So `level1-replay.zip` records the outputs of 1,702
entries (5,000 records, 2,098 messages, 58 snapshots; 449 kB; 2 s), and `level1-cluster.zip` (408 kB) covers files, HTTP and restore.

## Time

| Option | Result |
|---|---|
| The real clock | Rejected. Holds, keys, daily usage and refund windows expire, so the test would prove less every year. |
| A fixture from the far future | Rejected without a trial. `restore` refuses a backup from the future, and the tests would depend on how log time treats a clock that is behind. |
| A fixture from 2025, and nodes whose clocks the agent shifts | Chosen. It needs processes instead of one JVM: 20 s for the upgrade and 13 s for the restore on a shared 32-core machine. |

## What went wrong

- The JDK's HTTP/1.1 client replaces header bytes above 127 with `?`, so the first non-ASCII key was stored as `??berweisung`. The
  generator's check of the returned key found it. The client now uses HTTP/2 for such keys.
- The stored cluster map has a drained site, which never becomes ready, so the first upgrade test waited five minutes. It now undrains
  the site, which also proves that the stored property accepts a change.
- Idle shards checkpoint after 15 s, so no configuration leaves a node without checkpoints. The generator raises that one constant.

## Level 2

Both fixtures were recorded again with e83cf72. A generator compiles only against its release, so a second copy could have shared no code
with the first; the tree keeps the newest, and e83cf72 has those of level 1.

- One replay run continues the recorded level 1 logs instead of starting from entries that e83cf72 translated. Each level 1 snapshot is then
  also a starting point for the crossing, at no cost in bytes. The other run rewinds shards by up to 25 entries. Together they are 700 kB and 9 s.
- A recorded state hash would have pinned the hash function. The test compares the starting points with each other instead, by hash and by reads.
- Level 2 refuses writes by the number of allocated saga rows, so the order in which slots are reused decides the history. The generator
  therefore sets capacities close to the current usage, and forces the tables to shrink.
- The patched `Checkpointer` first had no effect, because a node of 0.2.0 takes its class path from the server's jar. It now goes into a copy of the jar.
- At 50 transfers/s the backup's cut found no credit request in a channel, which the restore test noticed. It is now taken at up to 250/s.

## Not covered

TLS files, which would put private keys and an expiry date into the repository; several nodes per site and a shard move in progress; and a
cluster that was itself restored. Crediting sagas come from timing under WAN delays, so the tests assert that a request and a reply were
in the channels, and the generator asserts an uncommitted tail.

## Upgrades from the released binaries

| From | Longest time without a completed transfer | With one site away |
|---|---|---|
| 0.1.0 | 5.7 s | 4.7 s |
| 0.2.0 | 6.9 s | 4.7 s |

These are single runs with 10 shards, 102 accounts and the `wan` profile on a shared 32-core machine. Larger checkpoints take longer to load.

On 7006193a, with 18 cores of a host whose load average was 27 to 60, 0.1.0 took 6.8 and 6.5 s, and 0.2.0 took 7.5 and 16.9 s. Seven repetitions of the last case took
16.9, 10.4, 7.1, 6.4, 6.9, 6.2 and 9.3 s. The logs of the two slowest runs were not kept, so their cause is not established. Besides the load, it can be the 10 s limit of
`StartupGate`, or an old node that waited for an open request before it stopped.
