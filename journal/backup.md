# Backup and restore

## The cut

The audit registers a query, captures it at every later cut, and learns afterwards which capture counts. For a backup each capture
would be a full copy-on-write snapshot, and multi-account reads cause cuts all the time. So the backup reverses the order: it picks a
cut number 4,096 ahead, registers it everywhere, and then requests it. A replica that has already passed the number refuses, and one
that installs a snapshot before the cut drops the registration, because it may have skipped the cut.

A cut can fall inside a log entry. The backup then lacks the rest of that entry, which is correct: its client writes are after the
cut, and its channel messages are still in their senders' outboxes. For the same reason the export cannot serve as a checkpoint.

The command coordinates and reads each replica's node directly. Coordinating in one node was rejected without being built: all
history would pass through the shard workers' peer links, which carry transfers.

An open export suspends retention only. Holding a read open would also have kept every merged index run for the length of the backup.

## Epochs

The first idea was the backup's epoch plus a large constant. That gives two restores of one backup the same epochs, and an approval
endpoint that saw the first would ignore the second. The epoch is therefore a function of the time of the restore. The costs are a
dependency on that host's clock, which is checked only against the backup's log time, and five bytes for a stored owner instead of one
or two.

The function was first the number of 100 ms intervals since 2025, about 6e8. Generations then introduced terms at the Unix time in
milliseconds, about 1.8e12, and `restore` took such a term for a wrong clock: after one power loss with a site away, no later backup could
be restored. Each feature had tests, but none combined them. Both now use the Unix time, a restore adds the tolerated clock error of one
minute, and a term in the backup raises the epoch instead of refusing the restore. A stored owner takes six or seven bytes.

## Properties

Clearing the placement properties in each snapshot is not enough: a change in a channel at the cut would set one again on some shards.
Each shard records the control shard's settings version at the cut, and ignores properties up to it.

## Fuzzing behind the checksums

Mutating files and recomputing their checksums made all three new fuzz tests fail at first.

| Input | Before | Now |
|---|---|---|
| WAL batch with invalid record framing | An exception at every start | Treated as damage |
| Checkpoint footer with a wrong state size | Passed verification and failed while loading | Discarded |
| Snapshot with an invalid currency index | `IndexOutOfBoundsException` | `MalformedDataException` |
| Snapshot with a huge page capacity | `OutOfMemoryError` | The capacity is a bounded hint |

Checks on WAL positions, history record lengths and the count of missing segments were added from reading the same code. A snapshot
whose values are wrong but well formed still loads; only the deep audit can reveal that.

## Trial

A five-node TLS cluster with 200,000 accounts and about 27,000 transfers gave a 10.6 MB backup. With a limit of 1 MiB/s and the source
site killed during the download, the second attempt completed. Restored onto ten nodes, it had the same deep audit, and the site that
had been drained owned a shard. The load had ended before these backups started, so the effect of a backup on latency is not measured;
only `BackupTest` takes one under load.
