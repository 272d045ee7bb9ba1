# Shards of ten million accounts and more

## Problem

The target is one billion accounts and 600,000 payments/s on 5 x 10 machines of 8 cores and 32 GiB. No shard had had more than about a million accounts.

## A node's share

A node has 100 M accounts and applies 60,000 payments/s. These figures are from one run of five such nodes on a 32-core host, with ten shards, five workers, 16 GiB heaps, TLS and
`scheme` with 100 banks at 30,000/s. The nodes shared one disk. The last column is calculated.

| | Measured | At the target, after 210 s |
|---|---|---|
| State | 7.24 GB, 62% of its limit | The same, and 0.1 GB more of sagas |
| Logs in memory | | At most 1.1 GB |
| History of an account's creation: its opening entry, the audit record and their keys | 54 B | 5.4 GB |
| History and index of a payment | 316 B | 4.0 GB |
| WAL with its spare files | 1.6 GB, with logs of 96 MiB | 1.1 GB |
| Checkpoints | 2.9 B per new account, 0.37 GB after 3.5 M payments | 0.7 GB |
| Disk | 8.5 GB | 11 GB |

The volume needs 30 GB, because a tenth is reserved and a WAL above an eighth of the free space forces checkpoints. The largest bank's 45% of the accounts exceed what remains free, so only the operator's token can create them all, as `bench` does.

| Operation | Time | Effect on the payments' p99 of 440 to 480 ms |
|---|---|---|
| Creating and funding the accounts from one generator | 160 s, 625,000/s | |
| Deep audit | 2.3 s | None |
| Backup of 6.1 GB, without its rate limit | 37 s | 10 ms more, and 570 to 1,045 ms in seven seconds, which were not traced |
| Checkpoints | | None, unless they caused three other seconds of about 600 ms |
| Rebuild of a wiped node, without load | 76 s; the snapshots took 48 s, which is their limit of 150 MiB/s | |

An earlier run on a host with 4.7 cores of steal created 415,000 accounts/s. Its generator ran out of descriptors, so its latencies are void.
Creation takes about 4 µs of CPU time per account and node, in a flat profile, and the generator keeps 9 B per account. If it scales with the nodes, which was not measured, a billion take three to four minutes.

## What was changed

`LargeShardBenchmark` has one ledger of 17 M accounts, whose worker changes 20,000 random accounts per second. The ranges are three rounds in one JVM, on ten cores of a busy host. They include collector pauses.

| Finding | Before | Change | After |
|---|---|---|---|
| A checkpoint made the worker copy all 950 MB of its pages within half a second, and the collector copied them again | The worker lagged by 45 to 1,080 ms | Each page has an undo log of a sixteenth of its size. Only a full log copies the page. | 20 to 99 ms |
| In a deep audit the worker sums a page before it changes it, and waited for the lock of the background scan until that ended | 98 to 232 ms | The worker saves up to one row in 128 instead | Only the table above |
| Restoring grew each page from 16 rows, and waited for each cache miss of the index | 1.8 to 3.5 s | Whole pages, and prefetching | 1.2 to 2.5 s |
| Nodes get shards in runs of five, so 60 shards gave two of ten nodes 170 M accounts, above the state limit. Eight of twenty nodes would get none. | By reading | `init` rounds its default up to a multiple of the node count. The placement cannot change, because existing clusters derive it from their settings. | |
| A wiped node fetched all logs from one peer, whose link allows 12 MB/s for that | Three of eleven replicas were not recovered after 90 s | Groups prefer different peers among equal logs | All after 76 s |

## Not changed

- Table growth was a wrong guess. The longest pauses during creation, 100 to 250 ms, were collections that copied new pages. A segment of the index has only a million entries to move.
- A rebuild copies its logs in one slice per round trip, which took the last 25 s.
- An undo log of a shard with 10 M accounts is full after about 50 s at the target rate. A snapshot that waits longer, as in a slow backup, still copies its pages, though not all at once.

    bin/maven -q -pl payments/ledger -am test-compile
    java -Xms6g -Xmx6g -cp "payments/ledger/target/test-classes:$(bin/build)/*" io.sagaledger.ledger.benchmark.LargeShardBenchmark 17000000
