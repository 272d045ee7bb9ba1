# Tiered history

## Problem

A shard at 1,000 transfers/s writes 7.7 GB of history a day, so three years are 131,000 segments of 64 MiB. A lookup by key hash must not probe each of
them, the replicated state must not list them, and no node may delete history that the archive lacks.

## Finding a key

| Option | Result |
|---|---|
| Upload the local index runs | Replicas have different runs, and a lookup in one takes four dependent reads. Three years have 2,800 of them. |
| Bisect the segments by the sequence in a transfer id | Does not find refund totals or the entry index, which have only a hash |
| Tiers of hash-addressed indexes, 16 children to a parent (chosen) | One read per root, all in parallel. Measured maximum per lookup: 23 requests at 4,036 segments, 20 at 30,332 and 15 at 131,482, where the checkpoint had 8 kB. The computed worst case is about 80. |

A child's index stays after its merge, because old backups and rewound generations still refer to it. That costs under 9 B per key and tier. With 4 children
there would be nine tiers; with 32, four tiers and up to 96 roots. A merge writes one 8 MiB part per logged update, so a new owner continues it.

## Deleting the local copy

- The owner logs one release page for all replicas. Everything after it is on every replica, so a lost object, a new URL and a restore all have the same
  remedy: forget the unreleased segments and upload them again.
- Reading an upload back does not detect a directory on the uploader's own disk. Markers from a majority of the shard's nodes do.
- Rewriting the markers periodically was rejected: on one host, all nodes would recreate an unmounted directory and release history into it.
- A lost index would make its merge fail for ever, and the catalog grow. Such a merge is abandoned, and later roots merge without it.

## Keeping payments independent

A read first runs on the usual threads, and is restarted on the archive's threads if it needs an archived page. The index of unexpired keys stays local. The
search for a refund total stops at the original's credit time, because otherwise every first refund would have to rule out the whole archive.

The error is a 424. Released clients and proxies treat a 503 as a failed node, so one archived read would have moved a bank's payments between sites.

## What failed

Closing the open block at each archive update would have archived the last few hundred records of a slow shard. It broke 44 of 200 simulator seeds: event
cursors and index runs store the end of the history and expect the next record there, and an early close leaves a gap. Blocks now close only when full, and the
simulator uses blocks of 16 records so that its runs reach the archive.

## Findings of an independent check

**A degraded leader that never resigned.** It resigned only if three followers would keep the group. Its own lossy links made them lag, a lagging replica
keeps no group, and a second site was degraded. In one simulator seed it led for 36 s, and no audit completed. Lagging followers on nodes that are
not degraded now count, and it resigned after 2.3 s.

**The scrub** shares the rate of the local one but not its code, which reads files on a queue that must not block. Its position is not replicated, because
that would make idle shards log entries. A pass starts at a random segment instead, so frequent changes of owner still cover all of them.

**A running source deleted the history of a restored cluster.** Copying the objects would make a restore take as long as years of history, so `restore` pins them.
The source also records in `<id>/expired/<shard>/` how far it has deleted. That replaced a guess from missing objects, which took a lost object for an expired one.

**Reads were limited per replica.** With 20 shards and a store 40 ms away, one participant's flood raised another's median read from 58 to 117 ms. With a limit per
node it went from 57 to 61 ms, and the flood got a third as many answers on a 512 MiB heap. Each is one run.

**One upload thread bounds the segments per second.** With 20 shards, that store and a segment per second (`local_history_s: 4`), the lag passed 30 s. The shortest
`local_history_hours` seals every 15 minutes, so this was left.

## Measurements

These are from a shared, busy 32-core machine with five nodes, five shards and SeaweedFS on the loopback address.

| Measure | Result |
|---|---|
| `peak` at 15,000/s for 100 s, with 5 s of local history and the S3 server paused for 30 s | No miss, p99 371 ms. One node had 11 to 24 MB of history, and 55 MB after the outage, while 142 MB were archived. |
| Local read of an archived transfer by id | p50 7 ms, p99 16 ms |
| Event stream from the start of the archive | 104,000 events/s |
| Requests per lookup with 4,000, 30,000 and 131,000 small segments in a simulated store | At most 23, 20 and 15 |

**A restart needed the archive.** A shard writes its recent keys as a run only when their tables are full, and a start rebuilds those tables from history. With few
keys per `local_history_hours`, that history had left the node. One node on [separate machines](soak.md) took 38 s to open its shards, against 4 s without an archive, and in a test
with an outage its key checks failed. A replica now writes its tables before it drops their history.

## Reads beside a flood

This table is from one run with 20 shards, 512 MiB heaps and 110,000 transfers, of which about 95% had left the nodes. The store had TLS and a round trip of 40 ms.

| Measure | Result |
|---|---|
| Read by id, with an unexpired key | p50 57 ms, maximum of 25 reads 95 ms |
| The same while another participant has up to 12,000 such reads open | p50 61 ms, maximum 72 ms |
| Retry of an archived transfer | p50 122 ms |
| Statement page of 1,000 entries | 0.9 s |
