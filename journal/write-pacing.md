# Pacing background writes

## Problem

On some machines the disk drops below the load's write rate for 10 to 20 s at a time ([full-size-throughput.md](full-size-throughput.md)).
Only a third of the bytes are WAL, but its syncs wait behind history, checkpoints and index runs. In one such period the host completed 52
flushes per second instead of about 2,500.

| Option | Verdict |
|---|---|
| Compress the WAL | Not built. By estimate it saves a tenth of all bytes, costs CPU, and changes the format. |
| Skip the history's syncs while the disk is slow | Not built. The next checkpoint would write the whole backlog at once. |
| Delay background writes while WAL syncs are slower than their recent minimum | Built, measured and removed. History waits in the heap, and pacing is suspended when a shard has 16 MiB of it. |

## Measurements

Six alternating runs of `peak` at 300,000/s on one host showed nothing: steal ranged from 3 to 17 cores and decided every result.

Three clusters of 5 x 1 machines with 8 cores then ran `peak` at 100,000/s with 4 M accounts, 20 shards and `wan` delays. Each node wrote 35
to 40 MiB/s. The cells are p99 in ms, one value per run. No run had a miss or a violation.

| Limit on every disk | No pacing (`88d48dd`) | Tolerating 5 ms, errors up to 40 ms (`b8df04d`) | 2 ms and 200 ms (`cc78af8`) |
|---|---|---|---|
| 29 MiB/s for two periods of 13 s in 66 s | 1,193, 1,265, 1,330 | 870, 897, 898 | 585, 667, 578 |
| The same for one period | 1,428 | 952, 935 | |
| 48 MiB/s throughout | 392, 386, 389 | 395, 381 | 385 |
| None | 404, 404 | 421, 371 | 385, 381 |

The last column's constants were changed together, in a build of `b8df04d`, and its three runs came after the others of that row. With the 40 ms
limit, many quick syncs probably cancelled each stall. The 421 includes an unexplained 1.7 s spike with normal WAL syncs; the build without
pacing had a similar one on the same machines.

Pacing lowers the latency of a slow period, but about 20 seconds per run stayed above 550 ms. Disks whose normal sync takes many milliseconds
were not tested.

Pacing was later limited to 30 s at a time. By calculation, a disk whose mean sync is always above the target would have held a node at 6 MB/s, which
is less than history, checkpoints and merges need at 60,000/s. The runs above were not repeated with the limit.

## Removal

Pacing is removed; `5831638` is the last build with it. It did not keep `peak` at 300,000/s under 500 ms on one host, and it costs heap: up to 320 MiB of
history per node, and the copied pages of every checkpoint that waits.

In one `storm` run on that build, the returning site never became ready, took back only 8 of its 12 shards, and a transfer took 3.7 s. The logs were not kept. A later
repetition showed a node that [ran out of memory](snapshot-memory.md), mostly through the waiting checkpoints. A later attempt needs a bound on the memory
that deferred writes hold. In four `storm` runs on `3a66901` the site was ready after 6 to 7 s, as it was after 8 s in one on `8ab82c8`, with pacing.
