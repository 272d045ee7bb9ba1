# F501: A batch of large payouts stalled all payments

Found by settling 3,000 capped banks at once. No release had it.

## How it showed

Five nodes shared 6 cores, with 600 shards and 2 GiB of heap each. One batch paid out 90% of each bank's headroom, while another client sent one payment at a time between accounts without a cap.
Each row is one run, on a host that was busy with other work.

| | Payouts | Time | The other client's payments | Owners |
|---|---|---|---|---|
| Before | 1,432 of 3,000 got 504 | 33 s | 2, of which one got 504 after 28 s | Lost shards |
| After | All booked | 88 s | 166, the slowest in 1.1 s | Unchanged |

On 60 shards, the same batch had taken 4 s without an error. After the fix, 3,000 pay-ins of the same amount took 26 s, and the slowest other payment 0.7 s.

## Cause

A payout that exceeds the pool starts a round with the target 0, and its booking starts another. Each round has three messages per shard, so the batch needed about 10 million.
Admission counted each payout as one write, on the shard of its pool, and so started all of them at once.

## Fix

A settlement waits in the gateway's `FanOutQueue`, with an eighth of the shard count as its weight. That is 27 at a time per event loop on 600 shards, and 256 on 60. No other weight was measured.

The number of messages is unchanged. A close has a similar cost, which is quadratic in the shard count: on the same cluster it took 2.7 to 3.8 s and 14 to 21 CPU seconds, and delayed a payment by up to 2 s.
Rounds that many banks' payments start at once are not bounded by this queue.

## Test

`FanOutTest.boundsEveryOperationOnSeveralShards`.
