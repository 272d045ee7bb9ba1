# The memory of waiting snapshots

## Problem

In one `storm` run on `5831638` the returning site never became ready, and no log was kept. One of three repetitions with logs failed in the
same way: s2n3 ended with an `OutOfMemoryError`. `bench` had exited with 0, because replication hides the loss of a node. It now counts an exit
as a violation and saves the log.

Heap dumps of a node with 20 shards and a 2.3 GiB heap, in MiB, a few seconds after its return:

| Build | Live | Account and saga rows | Log payloads | Page copies of waiting snapshots | Unwritten history |
|---|---|---|---|---|---|
| `fa0a5e6`, a node that was not paused | 1,387 | 1,016 | 223 | Under 5 | 5 |
| `fa0a5e6`, three returning nodes | 1,411 to 1,446 | 999 to 1,016 | 235 to 255 | At most 12 | 5 to 6 |
| `5831638`, the two worse returning nodes | 1,738, 1,793 | 1,015, 1,012 | 289, 294 | 223, 241 | 37, 42 |

The retained log and the channel inboxes were also suspects, and neither grew much. A snapshot copies a 23 KiB page at the first access, and by calculation a
shard at 60,000/s accesses most of its 2,048 pages within two seconds. So a snapshot that waits costs as much as its shard. Three features let many wait at once.
All runs below have 40 M accounts and that heap.

## Checkpoints

After a pause many checkpoints are due. Each took its snapshot at once, although a node writes only one at a time. The [write pacer](write-pacing.md)
made the wait long, as a slow disk would, so removing it had only hidden the fault. A worker now takes its next snapshot when the previous one is durable.

| Build, with the pacer to slow the writes | Returns | With a full collection | With an exit |
|---|---|---|---|
| `5831638` | 3 | 3 | 1 |
| `5831638` with this change | 3 | 0 | 0 |

## Deep audits

A registered query was captured at every cut until its coordinator named one, and a deep audit's capture is a snapshot. This was found by reading, and then
reproduced: `peak` at 60,000/s, 50 two-account reads per second, one node paused, and one deep audit. Three nodes in two sites ran out of memory.

| Option | Verdict |
|---|---|
| Drop a deep audit whose first snapshot is 500 ms old | Written but not run under load. By calculation it still allows several copies at 300,000/s. |
| Keep at most one unnamed snapshot | Not built. With a node down, registration outlasts two cuts, so audits would fail. |
| Deep audits name only every 64th cut number, and an unnamed snapshot expires after 500 ms | Chosen. It needs no new message. |

In two repetitions of that test the audit answered in 1.9 and 1.8 s, and caused no full collection.

The first two versions of the scenario test also passed with a coordinator that named any cut number. The third has two nodes down, so that
registration outlasts a cut, and it fails with that coordinator.

## Backups

A backup needs all snapshots at one cut, and took all 20 shards of a node. Always spreading the shards over five sites would send four fifths of a
day's 800 GB between sites, so the command leaves the preferred node only when its heap is too small.

| Sources of a 1.7 GB backup at 60,000/s | Duration | Full collections | Most live heap after one | Highest p99, of every other second |
|---|---|---|---|---|
| One site | 21 s | 7, on three nodes | 1,739 MiB | 725 ms |
| By heap capacity | 20 s | 2, on two nodes | 1,370 MiB | 506 ms |

Each row is one run. The cause of the remaining two collections was not examined.

On a smaller cluster (4 M accounts, 5,000/s, five 760 MiB heaps, each with capacity for 72 of the 326 MB), such a backup was restored and passed the deep audit.

In the table's first run a site also returned after a pause of 120 s. It was ready in 12 s without a full collection. A shard move took 6 and 5 s, including the command's start.

## Not bounded

- Concurrent deep audits each hold their snapshots until they are summed. Only the operator can start one.
- A follower whose WAL keeps up while its checkpoints and history do not would accumulate both. Only owners apply storage backpressure.
- Nothing ties the number of accounts, open holds or retained keys to the heap. `docs/scaling.md` gives their sizes.
- Creating 40 M accounts at the maximum rate causes about four full collections per node with this heap.

## Deep audits without copies

The promise check on `7006193a` ran `verify` beside 60,000 transfers/s with 40 M accounts. `verify` sends a deep audit about every two seconds, and each one copied 750 MB of pages per node.
Those copies had just been limited, with an overflow to mapped files. Whenever two audits overlapped, the workers wrote 300 MB/s of such files and stalled. Their site then stopped serving, its audits
moved to the next site, and goodput fell to 7,000/s. The clue was each node's free disk space, which fell in the seconds in which it became slow.

| Option | Result |
|---|---|
| A replica takes one snapshot at a time for other sites | Built first, and kept. It is not enough, because a site's own three nodes overlap too. |
| Fail an audit whose copies exceed the limit | Not built. No audit would finish under load on a small heap. |
| The worker adds a page to the audit's sums before it changes the page (chosen) | A sum needs no order, so nothing is copied. |

The earlier [check on busy hosts](soak.md) ran the same audits, with their copies in the heap. Whether they caused its misses is unknown. Checkpoints and backups need their pages in order, so they still copy and can overflow.
