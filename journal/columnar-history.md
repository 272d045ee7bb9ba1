# Columnar history, a packed index and rarer checkpoints

## Problem

Under `peak` a replica retained 167 B and wrote 276 B per transfer, so a disk of 490 MB/s allowed about 350,000 transfers/s on five
replicas. The targets were 90 B and 160 B, with 0.3 µs on the apply thread and 1 µs on the storage threads.

## What each change gained

`peak` at 100,000/s on 5 x 1 nodes with 10 shards and 6.6 M accounts, which is a shard's size and rate at 600,000/s. Each row is one run of
25 s on 16 cores of a busy host, and includes the rows above it. Other parts of the system changed between the runs too.

| Change | Retained, B | Written, B | Storage threads, µs |
|---|---|---|---|
| Before | 167 | 276 | 1.1 |
| Blocks of columns | 108 | 215 | |
| Packed index entries; eight tables per run; merges of twelve | 97 | 193 | 0.8 |
| A predicted key hash (8 B), a column per field (3.6 B), rarer checkpoints | 86 | 160 | 0.4 |
| The same for 40 s | 89 | 171 | 0.4 |

A run this short has no index merge and few checkpoints. Calculated for a long one: 83 B of history, 64 B of WAL, 9 B of checkpoints and
9 B for each of three index writes, which is 183 B. Retained bytes then reach about 92.

**The apply thread became slower.** Appending took 0.75 µs per transfer and replica in the profile before, and 1.05 to 1.1 µs after. Encoding
is 0.6 µs of that, although it takes 0.22 µs with warm caches.

## Offsets

An entry links to the previous one, so a record needs its offset before its block is encoded.

| Option | Decision |
|---|---|
| Record numbers, and encoding in the background | Not built. It needs a map from numbers to files, and another unit for cursors, retention and index ranges. It would move the encoding off the apply thread, but not remove it. |
| The block's byte offset plus the record's index (chosen) | Old and new records share one stream, and everything that compares offsets is unchanged. The next block's offset depends on this block's size, so the apply thread encodes. |

A block closes at a fixed record, and the open block is part of the checkpoint. Closing it at a checkpoint would give each replica other bytes.
Stamps are put in a fixed order for the same reason: a saga that was restored from a level 2 checkpoint can have them in another.

## The key hash

The transfer's copy is predicted from its key. Storage keeps the XOR with the prediction, so a wrong one costs 8 B and is never a wrong
answer. Keys that are no UUID are not predicted. The copies in the hold and credit entries remain. The credit is on another shard, and a hold
entry is stored before its transfer, which only that hash can find.

## Reads

| From the page cache, `HistoryBenchmark`, three rounds | Entry by offset, µs |
|---|---|
| Records of bytes, reads of 2 KiB (before) | 1.7 to 2.8 |
| Blocks, one read for the directory and one for the section | 6.0 to 7.2 |
| Blocks, one read of 14 KiB (chosen) | 4.6 to 7.9 |

One read won because old history is not cached, and each read then waits for the disk. That case was not measured. Scans cost the same as
before, about 0.3 µs per transfer.

## Index

Full tables wait in memory instead of growing, so an idle shard still has 1.5 MiB. `KeyIndexBenchmark`, single runs:

| | 50 M keys, before | 50 M, after | 86 M, after | 86 M, with 18-bit filters |
|---|---|---|---|---|
| Insert with all merges, µs | 0.52 | 0.33 | 0.28 | 0.36 |
| Probe on the owner, µs | 0.78 | 0.97 | 0.89 | 1.13 |
| False positives | 1.5% | 1.9% | 3.2% | 1.6% |
| Lookup of a present key, µs | 9.6 | 15 | 17 | 25 |
| Bytes per key | 14.7 | 9.2 | 8.9 | 9.1 |

Wider merges leave more filters and tables to probe. The owner pays for that once, and five replicas save on the insert. Leaving the filter
sizes unchanged was a mistake, which the third column shows.

## Checkpoints

`peak` picks accounts uniformly, so a million transfers change about 95% of a shard's accounts, and an incremental checkpoint would save nearly
nothing. A checkpoint now waits for six times its size in log entries instead of once. That roughly doubles the log that a busy shard
replays at a restart.

## No gain

Each was measured on stored blocks of `peak`, three times, against 221 to 229 ns of encoding per transfer.

- Skipping the two leading columns of entries: 209 to 253 ns.
- Finding the minimum and maximum in separate loops that could be vectorized: 266 to 272 ns.
- Packing a whole word at a time: 240 to 246 ns.

Small sections are not the cost: without the rare shapes, the time per value was the same. One shape per row width cost 3.4 B more. Choosing
the width from a sample of rows gave about 5%, and was kept.
