# F820: A cap declined a payment within its headroom

Found by two models acting as independent testers, in 0.5.0.

## How it showed

A bank with a cap of 0 received payments, or voided its holds, and spent their sum as soon as they were answered. The payment or payout got `net_debit_cap_exceeded`, and succeeded a second later. The manual admitted it, against P6 and P14.

## Cause

Once every shard had confirmed a target of 0, the pool declined at once, for as long as that target lasted. A later receipt could still be in its channel to the pool, or on a shard whose previous exchange was outstanding.
[The design](../net-debit-caps.md) had accepted that to avoid a round per decline, and no check judged a decline (T12).

## Fix

From level 6, the pool declines only after every shard has confirmed a round that began after the debit had arrived.

| Question | Choice | Not built |
|---|---|---|
| Who remembers when a claim arrived? | Its shard, which repeats the round in a `RepeatedExchange`. The pool remembers only payouts, which the gateway bounds. | A table in the pool would hold a bank's whole traffic during an outage, uncounted. The highest sequence per shard would be enough, except for a recall, which claims long after its start. |
| What if claims keep arriving? | The pool declines by the last confirmed round while the next one runs. | Waiting for no round to be open would starve every claim. |
| What bounds the rounds ([F501](F501-batch-of-payouts-stalls-the-cluster.md))? | One per cap serves all waiting debits, and `RoundLimiter` permits a pool's shard 1,024 targets in flight. | A minimum interval needs a timer in the pool, and adds its length to each decline. One barrier for all caps of a shard needs two rounds, and saves little with five caps per shard. |

Attempts of a payout with one key that are less than 2 s apart count as one request. At level 5 the bug remains, because the decline is computed in apply.

## Cost

A decline takes two more round trips between shards, or up to four if a round is in progress. While a shard is unavailable, a payment beyond the headroom now always expires instead of being declined.

`CapBenchmark 60 100000`, the last four of five rounds, in one run each on a host with a load of about 70, which hides any difference in time:

| Caps | Release | Messages of caps per transfer | Allocated | Declined |
|---|---|---|---|---|
| Half-used | 0.5.0 | 0.025-0.027 | 320-324 B | 0 |
| | Now | 0.025-0.027 | 331-335 B | 0 |
| Exhausted | 0.5.0 | 0.43-0.59 | 631-677 B | 0.16-0.25% |
| | Now | 0.75-1.06 | 948-1,056 B | 0.15-0.23% |

The allocation includes the exact amounts of [F828](F828-exposure-wraps-around.md). 600 shards were not measured.

## Tests

Five cases of `CapDeclineTest` failed before. The simulator's `CapChecker` now requires of each decline that the debit can have exceeded the headroom, counting every receipt and release that was acknowledged
before its start. That check failed `CapDeclineScenarioTest` before the fix, and 150 seeds passed after it. `RoundLimiterTest` covers the bound.
