# F902: One bank's multi-account reads stalled the workers

Found by a model acting as an independent tester, in 0.5.0.

## How it showed

One bank paid 4,000/s, while another read 1,000 of its own accounts in five batches of 200 lines. A third bank's payments failed, and every shard changed its owner several times.

## Cause

A registered query is captured at every cut that its coordinator may still select. Each capture decoded the whole outboxes, and searched the 1,000 ids linearly for each credit. The gateway counted such a read like one of five accounts, so 200 ran at once per node.

## Fix

- `OutboxIndex` decodes the outboxes once per cut and groups their messages by payer. A query looks up only its own accounts, and tests the payee in a hash set.
- A read weighs an eighth of its account count in the gateway's `FanOutQueue`, so 16 of the largest run at once per bank and event loop.

Filtering only the selected capture was considered, but every other capture would then have to keep a copy of the outboxes. The two changes were not measured separately.

The tester's script, one run each on a busy host, with phases of 15 s that end with their last batch:

| | Third bank's median, slowest | Its failures | Highest epoch | Reads beside the payments | Reads alone |
|---|---|---|---|---|---|
| Before | 1.78 s, 20.3 s | 3 of 140 | 8 | 2,325, and 475 got 503 | 10,400 |
| 8 at once | 0.24 s, 0.38 s | 0 of 134 | 1 | 3,000 | 2,600 |
| **16 at once** | 0.21 s, 0.30 s | 0 of 144 | 1 | 5,000 | 5,000 |

The cost is that a bank's large reads on an idle cluster have about half of their former rate.

## Test

`OutboxIndexTest`, which counts the decodings.
