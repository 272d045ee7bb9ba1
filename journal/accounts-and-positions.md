# Positions, account lists, versions and usage

All figures are from a 32-core host at a load average of about 40.

## Where positions are counted

Net positions must sum to zero at every cut.

| Option | Result |
|---|---|
| Count `received` at the credit and `sent` at the settlement, and correct for replies in a channel | Rejected on paper. A reply does not name the payer's participant or the fee. A credit before level 3 with its settlement after it, and every transfer that loses one side in a forced recovery, would unbalance the sum for ever. |
| Count both sides at the settlement, on the payer's shard | Chosen. Each shard's table sums to zero by itself. Only a committed group's unsettled legs need a correction. |

The price is that any shard can have a row of every participant and currency, at about 116 B, and that a payment enters the positions one
commit after its credit. Two lookups per transfer took 11 to 15 ns with 20 participants and 13 to 27 ns with 10,000, in a loop whose table
stayed in the cache. Merging 60 tables of 10,000 rows takes 5 to 7 ms on one worker, and 31 ms the first time.

A total has 124 bits. 60,000 payments of 100.00 per second pass 2^53 in 174 days, and 1,024 of the largest amount overflow a long.

## The order of an account list

The first idea was a row index as the cursor. That skips accounts: snapshots of levels 1 and 2 have their rows in an order that differs
between replicas, and consecutive pages may come from different replicas. A tree by participant and id would need at least 8 B per account.

The activation of level 3 therefore sorts the rows once, and later rows are appended in log order. Sorting ten shards of 667,000 accounts, which is one worker's part of 40 M,
took 3.9 to 4.5 s with a new index and 2.8 to 3.2 s with the index's slots replaced in place (three alternating runs). The slowest shard took 0.63 s.
Each shard's sort is a task of its own, after which the worker ends its cycle, so the watchdog's 2 s apply to one shard.

A bank with few accounts must not scan 40 M rows. One bit per participant and block of 1,024 rows tells which blocks to scan, and one read scans
at most 32 blocks, in about 0.2 ms. The bits take about 140 B per participant and shard of 667,000 accounts: 2 B per account with 10,000
interleaved participants, and 0.02 B with 100.

## The version of an account

A further column costs 8 B per account. The whole version in the shared profile costs nothing at first, but a freeze must pass on a full heap,
so a bank could create profiles without a check. Amounts leave the top byte of `balance` and `held` unused. Those hold 16 bits of the update
count, and the profile holds the rest, so a new profile takes 65,536 updates.

A version counts updates and not payments, or no `If-Match` on a busy account would succeed. For the same reason it is not sent as an `ETag`.

## Request rates

Load reports list only 256 participants, and only in congestion. Instead each node sends every second the counts that changed, about 4 B per
active participant, and each node sums the last minute. `/metrics` took 50 ms with 20,000 series, so it is formatted off the event loop.

## On a cluster

Five nodes without link delays, 60 shards, 10,000 participants with interleaved accounts, 1 M accounts and 600,000 random transfers. Each time is
from nine HTTP requests; reading one account took 20 ms.

| Request | Median | Maximum |
|---|---|---|
| Positions of one participant; of all | 75 ms; 246 ms | 93 ms; 319 ms |
| A page of 1,000 of all accounts | 25 ms | 52 ms |
| All 100 accounts of one participant | 65 ms | 100 ms |
| Usage | 171 ms | 380 ms |

Paging through all accounts, with each page from the next site, took 12.5 s and returned each once.
