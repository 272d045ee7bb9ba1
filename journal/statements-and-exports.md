# Statements by time, and exports

## Problem

An account's entries were one backward chain, so a range from months ago on a merchant with 5,000 credits/s lay behind billions of dependent
reads. Entries named neither the counterparty nor the reference. Retained bytes were already above their target of 90 per transfer, and a read of the
archive takes 20 to 50 ms.

## Finding a time

| Option | Cost | Decision |
|---|---|---|
| A skip link in every entry | Several bytes per entry, and either more state per account or history reads on the apply thread | Not built |
| An index record per account and day | One record for almost every entry of a quiet account | Not built |
| Bisect the shard by time, then scan for the account | No bytes. Alone, even raced against the chain, it needs up to about 1,700 dependent reads at 90 days (calculated), and does not help an account that was idle at that time. | Used from 1,024 entries, for at most 4,096 records. It also serves the released formats. |
| An indexed record after every 256th entry, bisected through the key index | log2(entries / 256) lookups, and at most 256 links | Used otherwise |

With the rows of `HistoryBenchmark` and three index records per 256 transfers, the history grew by 0.26 B per transfer. It grew by 0.81 B where the
blocks had exactly four shapes, because a fifth needs another bit per record. The key index adds 0.11 B (calculated). An account with fewer than 256
entries adds nothing.

A reader that has waited for the archive 48 times ends its page, because 1,000 dependent reads would exceed the archive's timeout of 10 s.

## Counterparty, fee and reference

Storing the counterparty would take about 6.5 B per transfer (calculated), and the reference would have to travel to the payee's shard. The gateway
reads them from the transfers instead, which also works for old entries. The fee is defined as a part of the entry's amount, so an entry reads the
same before and after a partial capture. The price is a lookup per credit, so exports of many accounts make it only on request.

### The cost of a page

A page of 1,000 entries of an ordinary account has about a third each of hold, settle and credit entries. It read one window of 14 kB per entry, and looked up the transfer of every hold and credit entry. On a loaded host
that took 13 ms of the read threads, over half of it in the lookups. A hold entry now takes its details from the settle entry on its page if their amounts are equal, which removes half of the lookups. The time saved was not measured.

Reading at most 1 MB for such a page is not possible in this layout. With 333 accounts per shard, nearly every block has an entry of each account, and even one disk page of 4 kB per entry is 4 MB (calculated). It needs
history that is clustered by account, with the counterparty and reference in each credit entry. Both write more bytes per transfer, so neither was built.

## Export

| Option | Decision |
|---|---|
| Nodes write the files | Not built: Parquet on their class path, and files on the wrong machine |
| One stream like that of events | Not built: one event loop would encode everything, and it needs its own failover |
| Stateless JSON pages per shard (chosen) | They get authorization, admission, the batch API and the client's failover as they are |

Only a shard's first page is a confirmed read. One stream then delivers 203,000 transfers/s, and a node at most 323,000, which is the limit for replays. So the
command reads from several nodes. Ranges are cut at offsets, not by filtering rows, so consecutive ranges have no gap.

The command is the bottleneck, at 10 to 11 µs of CPU per transfer on a saturated host, including about 3 µs of compilation in a run of 5 M rows. Parquet takes
half of the rest and JSON a third. One `ParquetWriter` would therefore be too slow, so each thread builds its own row groups with Apache Parquet's column
writers. With a compressor of our own, they need no Hadoop at run time. A larger buffer in the HTTP client saved about a sixth of the CPU time, in one run
against one with a profiler. A binary page format would remove most of the JSON's share, and was not built.

### CPU time of the command

With 5.4 M rows, async-profiler showed that five nodes need less than 3 µs per row together, their idle work included. The command needed 10 µs in its first export,
and 4.9 µs from the third in the same JVM. So warming up is the largest cost. Over ten exports, Parquet took 42% and JSON 28%.

| Option | CPU seconds | Runs |
|---|---|---|
| Before | 48 to 56 | 8 |
| C1 only | 64 | 1 |
| C2 only | 61 | 1 |
| Blocking compilation | 54, in twice the wall time | 1 |
| Lower inlining limits | 47 and 52 | 2 |
| Those, getters called by column, and no statistics for text (not measured apart) | 44 and 45 | 2 |
| Those, no loop unrolling, and four collector threads (chosen) | 43 to 49 | 7 |
| 30 reading threads instead of 16 | 48 and 50 | 2 |

The gain is about 11%. The host's other load decided the rate: 229,000 rows/s on 1.9 cores, and 806,000 on 6.6. An ahead-of-time cache for the command and a
binary page format are the remaining options, and were not built.

A test with a mock node found that an overloaded page was repeated without a delay if the retry timeout was very short. The command now waits 250 ms.

### Long references

A reference of 255 emoji takes 1 KiB as a string and 3 KiB as JSON. Reserving that for 1,000 entries would more than double the room that every batch needs to start.
A page is instead limited to 1 MB, and is read again with a lower limit if its references exceed that, because only the shard knows the cursor of an entry.
The references of the first read, up to 1 MB, are in memory before that is known.

## Opening balances

An opening balance is no transfer, so an export of transfers gets a row for it. For a range that starts later, the balances at a time are an export of their own. An
account without a later entry needs no read. For the others, the first later entry is reverted, because the entry before it can be years older and deleted.

## Export rates

These figures are from `dev up --nodes-per-site 1` with 4.3 to 5.3 M transfers of `bench --workload peak` on local disks. The 32-core EPYC virtual machine also ran other work,
at a load average of 30 to 75. The command is limited by its CPU time, 8 to 9 µs per transfer including compilation, so 500,000 rows/s need about 4.5 free cores. Its heap is 1 GiB for any range.

| Export | Rows/s | Runs |
|---|---|---|
| Transfers to Parquet, 39 B per row, on 6.6 cores | 806,000 | 1 |
| The same on 4.6 cores | 613,000 | 1 |
| The same on 1.9 to 3.3 cores | 229,000 to 419,000 | 5 |
| Transfers to CSV, 183 B per row, on 2.3 to 3.1 cores | 317,000 to 437,000 | 3 |
| Entries to Parquet, 19 B per row, on 3.5 cores | 873,000 | 1 |
| Entries with `--details` | 240,000 | 1 |
| Entries of one `--account` | 29,000 | 1 |
| Balances at a time after which most accounts have about 25 entries | 12,000 | 1 |

One node delivers at most about 320,000 transfers/s, so give the command several. During one export, the p99 of `peak` at 30,000/s rose from 387 ms to about
400 ms, and to 465 ms in the worst second. A local read of 100 entries from the middle of an account with 295,000 takes 6 ms, like its newest page.

## Exports from the archive

With 4.7 M transfers in 20 shards and an encrypted SeaweedFS bucket behind a delay of 40 ms, an export ran at 51,000 rows/s. In a wall-clock profile of one node, 97% of the scan's time was
spent in requests to the store. Every page of 1,000 rows began again with a window of 14 KiB, and so made about four requests in sequence.

| Option | Decision |
|---|---|
| One larger window per page | Not built: still one round trip per page, so at most 25,000 rows/s per stream |
| The command reads the archive itself | Not built: it would need the store's credentials and key, and would bypass authorization |
| Nodes prefetch blocks of 256 KiB into a cache that outlasts a request (chosen) | It also serves event replays. The command must keep a shard at one node. |

The command's CPU time, about 55 s, is now the limit, as it is for local history. Other work decided how many cores it got:

| Cores | Rows/s | Runs |
|---|---|---|
| 6.0, with `--threads 20` | 582,000 | 1 |
| 4.7 | 485,000 | 1 |
| 2.6 to 3.7 | 218,000 to 346,000 | 8 |
| 0.9 to 1.2 | 77,000 to 102,000 | 3 |

The files from before and after the change had the same rows. Balances at a past time still follow each account's links, at about 5,000 rows/s.

On the same data and an overloaded 32-core host, a read by id took 78 ms at p50 and 149 ms at most in 50 reads, and a refund at most 350 ms in 100. A statement page of 100 entries behind
240,000 newer ones took 0.5 s, and a replay reached 225,000 events/s.
