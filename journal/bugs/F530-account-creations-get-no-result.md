# F530: Some account creations get no result for 90 s

Seen once, on [50 machines](../hundred-machines.md#the-target-size). It is open, its cause is unknown, and it has no test.

28 generators created a billion accounts at about 5 M/s, in streamed batches with the operator's token. At 760 M, 27 of them gave up at about the same time, each on a request that had had no final result for 90 s, although they repeat a request at another site after a 429, 503 or 504.
All nodes had about as many accounts, so no shard had stopped. The gateways had answered about 500,000 requests with 504, mostly at five nodes.

## Evidence

- The opening balances added up to the currency's limit. The stuck requests were sent at about 500 M accounts, when the shards had used their initial allowances and began to borrow from `IssuancePool`.
- The next attempt issued a quarter of the limit, so no shard borrowed, and it finished. It also had a newer build with fewer handovers.
- Reading `IssuanceAllowance` showed no way for a claim to wait that long. A pending write is logged again at each tick, which can lengthen the queues.
- Several nodes lost their majority for moments, and one had 4 cores of steal.

A test should create accounts at the highest rate on a few shards, with balances that exhaust the initial allowances.
