# Compatibility fixtures for level 1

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

## Not covered

TLS files, which would put private keys and an expiry date into the repository; several nodes per site and a shard move in progress; and a
cluster that was itself restored. Crediting sagas come from timing under WAN delays, so the tests assert that a request and a reply were
in the channels, and the generator asserts an uncommitted tail.
