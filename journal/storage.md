# Storage

## Problem

Storage must tell a restart from a rollback, never mistake damage for an unsynced tail, and keep bulk writes from delaying WAL
syncs. It must also run unchanged in the simulator, so it owns no thread: state belongs to the shard's worker, and background tasks
take immutable input on serial queues. [key-index.md](key-index.md) covers the index. Alternatives without figures below were
rejected by reasoning, not by measurement.

## WAL

- **A witness that holds only a position is not enough.** A wiped node starts a short log; a restored older copy is longer and would
  pass. The witness therefore names a batch by boot nonce and position, and the log must contain that batch.
- **Torn tail or damage.** A batch is written only after its predecessor is synced, so any later valid header proves damage. Each
  header also names the oldest live segment, which exposes a missing first file without a manifest.
- **A failed sync followed by a restart** can replay a batch from clean cached pages that never reached the disk, and a new sync
  would not write them. Replay rewrites an unwitnessed last batch.
- **Preallocation doubles the bytes written** until segments are reused, so it is skipped above 4 MiB/s. The threshold is an estimate.

## History

A checksum per record costs 16 B per transfer and cannot tell a client's invalid cursor from damage. Pages of 1 KiB with a checksum
and the position of the first record cost about 1 B and can. The computed overhead per transfer is about 28 B: 5 of lengths, 8 of key
hash, 12 of index entry, 1 to 2 of filter and 1 of page trailers. A test holds it under 35 B.

Read-ahead for backward walks failed its test twice. A record that spans pages is read forward, which looked like a change of
direction and reset the window. Keeping the previous window did not fix it alone; measuring the distance from the nearer of the
two windows did.

## Snapshot transfer

The receiver pulls, because a source that tracks progress can resume a transfer that the receiver has forgotten. The window, 24 MiB,
is the rate limit times the longest round trip. `RebuildBenchmark` copies 20 shards (2.3 GB) between two nodes on one disk, with
frames delayed in-process, while the source commits 16 kB batches. One run each:

| Round trip | Rebuild | WAL commit before: p50, p99, max | During |
|---|---|---|---|
| 40 ms | 18.1 s | 1.0, 2.3, 16 ms | 0.7, 2.3, 27 ms |
| 160 ms | 19.2 s | 0.9, 2.6, 23 ms | 0.8, 2.4, 23 ms |

## Evidence that the tests can fail

The test disk keeps a random subset of unsynced sectors and directory changes. Each of these was removed in turn:

| Removed | Caught by |
|---|---|
| The WAL sync | `WalTest` |
| The rewrite of an unwitnessed batch | `WalTest.rewritesCachedBatchWhoseSyncFailed` |
| The history sync before a checkpoint | `CheckpointTest`, `HistoryTest` |
| The history sync before an installation commits | `SnapshotCopyTest` |
| The directory syncs of checkpoints | `CheckpointTest`, `HistoryTest`, `SnapshotCopyTest` |
| The restriction of merges to a contiguous prefix of runs | `CheckpointTest`, `HistoryTest`, `RepairTest`, `SnapshotCopyTest` |
| Shortening a run to the checkpoint | `CheckpointTest`, `SnapshotCopyTest` |

## Not done

There is no background scrub. A damaged checkpoint discards the shard's history too, although most of it could be kept. A restart
during an installation discards the copied pages.
