# Continuous backup

## Problem

A full backup copies every checkpoint and all local history, so it runs daily at best. The target is a recovery point of 60 s at 60,000 transfers/s,
across takeovers and outages, without work on the payment path.

## What is uploaded

Only the chosen option was built. The other figures are estimates.

| Option | Cost |
|---|---|
| Snapshots at every cut | A copy-on-write copy of 2.9 GB of accounts, and its upload, twice a minute |
| The log, buffered by every replica until it is uploaded | 200 MB of heap per site and minute of outage, or 55 B more on every disk per transfer |
| The log, read from the memory of consensus (chosen) | No copy, and one stored time per cut on the apply thread |

Every replica holds its log since its checkpoint and up to 8 MiB before, so a new owner can continue. When an outage outlasts that, a new base
replaces the missing log, and the outage is not restorable. The archive's listing is the only record of progress: a replicated one would be wrong
after the archive loses an object. Committed entries are equal everywhere, so uploads need no fencing.

A base has only the history that is not archived. History grows faster than the log, so the rule "four times as much log as the base would
have" becomes true just after a segment is archived, when there is almost none. The log still describes every transfer a second time for `backup_days`.

## Cuts

The first plan reused the background audit's cuts, but those leave out the control shard. `CutAdvancer` takes two rounds and captures nothing. Cut numbers derived from
the clock would need no coordinator, but would lengthen every channel message. An interval of 5 s would create a million objects a day on an idle cluster with
60 shards, so it is 15 s.

After a forced recovery the archive has two branches of a shard's log. The old branch of one shard and a peer that has reconciled with the
new branch can both reach one cut number, and are then inconsistent. Names therefore contain the sum of all generations. The price is a new base of every
shard after any generation.

A gap after an outage and a deleted object look alike in a listing, so each log object names its predecessor and its base.

## Restore

The replay runs `ShardHost` and `NodeStorage` on one thread per shard and exports the cut, and the restore of a full backup does the rest. A
separate, lighter replayer would have missed the catalog updates that tiered history added to the log.

Archived history stays in the archive. Copying a day of keys at peak into five replicas would write 2.3 TB on one host. The restore reads that history
once to verify it, because a cluster that cannot index its keys refuses new transfers. The restored cluster depends on the source's objects for ever.

## Encryption

The ciphers are the JDK's, in the STREAM construction. Each 16 KiB block repeats the header, which costs 0.3% with the tag, and saves a second request for each ranged read.

Encryption was first optional, because a generated key might be lost with the cluster. That left the signing secrets, approval URLs and `key_hash_seed` readable under default settings.

| Option | Decision |
|---|---|
| Remove the secrets from the backup | They are inside log entries, channel messages and the checkpoint of every shard, and every approval would fail after a restore. |
| Derive a key from `operator_token_hash`, which upgraded nodes have too | Replacing a leaked token would silently lose the archive. |
| `init` generates a key, and a node without one uploads nothing (chosen) | It is lost only with the cluster directory and the disks of all five sites. `init`, `restore` and `retention put` say to keep another copy. |

## Cost

Six alternating runs of `peak` at 60,000/s for 22 s, with five nodes, 1 M accounts and a directory as the archive, are inconclusive. Other work kept the load average of
the 32 cores between 35 and 73, and the spread exceeds the 5% in question.

| Archive | Nodes' CPU per transfer, µs | p99, ms |
|---|---|---|
| None | 103, 68, 79 | 463, 788, 484 |
| History and backup | 99, 78, 75 | 633, 586, overloaded with 392,914 misses |

The upload threads alone took 1.9% of the nodes' CPU over 30 s, with S3 and encryption.

## A site without access

At first only the owner uploaded, so one site without access stopped the recovery point of the whole cluster. A node whose directory was not mounted was worse: it
wrote its backup to its own disk, and reported a current age.

| Option | Decision |
|---|---|
| The owner gives up its shards | It moves payments for a fault that does not concern them, and an outage of the store would move all of them. |
| Followers list the archive, and upload when it is stale | Four listings per shard and interval, and history would still need a way into the log |
| Followers offer once a second, and the owner grants for 3 s (chosen) | One probe per node, and three small messages. Nothing is replicated. |

Access has four ranks instead of two. With a plain penalty for a failed upload, no follower would offer for its duration after a general outage. Without one, a path that passes
the empty probe and drops large packets would keep the role.

Two replicas can now export at the same log index, with different bytes, so a base's name has a random part.

## Scrub and review

A pass over seven days at 1,000 sagas/s per shard takes more than two days, and a base lasts minutes at that rate. One cursor would therefore almost never verify what a restore
needs most, so a second one follows the uploads. A lost log object cannot be rewritten, because its entries have left the nodes; the remedy is a new base.

A review by a model that had not written the code found these faults:

- Each shard deleted by its own clock. While one shard's backup stalled for `backup_days`, the others deleted the last complete cut.
- `restore` took the shard count from the oldest manifest, so damage of an object that no cut needed prevented every restore.
- A damaged base lost up to a day, although the previous base and the log were intact.
- An encrypted object that was zeroed or emptied counted as an outage, so its segment was never uploaded again.
- A new uploader reported a backup age of zero until its first cut.

## Measurements

One run of `bench --workload peak --accounts 1000000 --rate 60000 --warmup-s 15 --duration-s 105 --archive-url URL`, with five nodes, 60 shards and an encrypted
SeaweedFS bucket, on a 32-core host that other work overloaded:

| Measure | Result |
|---|---|
| Highest `backup_age_seconds`, sampled each second, including the loss of a site | 16 s |
| The same, while the store was paused for 25 s | 37 s; current again 7 s after the pause |
| Uploaded logs and bases | 537 MB, about 85 B per saga |
| CPU of the upload threads | 1.9% of the nodes' CPU |
| `restore --archive` with a replay of about 6.5 M sagas; `dev restore` until the cluster serves | 25 s; 42 s |

That run refused 4% of its requests for overload, so it says nothing about latency. At 12,000/s on two shards, a pause of the store that was long enough to need new
bases caused no miss, and no second with a p99 above 400 ms. The effect on the highest rate is not measured.
