# F995: A cap declines the spending of a credit whose reply is delayed

Open. Found by a model acting as an independent tester, in its review of the fix of [F820](F820-cap-declines-within-headroom.md).

## How it showed

A bank with a cap of 0 read its balance, which showed a leg's credit, and paid that amount. During a takeover of the leg's payer's shard, about one in 1,000 such payments was declined.

## Cause

A receipt counts on its payer's shard, when that completes the payment. Without an attestation, the credit precedes that by a reply, and the pool's round can overtake the reply, because they use different channels.

## Why it is open

| Option | Obstacle |
|---|---|
| A shard confirms a round only once its earlier credit requests are answered | Nothing tracks those by age, and a scan of the sagas per round and shard is too slow. This is the most promising. |
| Count the receipt on the payee's shard | Changes every credit, and the positions no longer give a shard's net debit. |
| Flush all channels before a decline | Quadratic in the shard count. |

None was built, for lack of time. The error is only ever a decline, and a new payment succeeds once the receipt is `completed`.

## Test

`CapDeclineTest.spendsACreditWhoseReplyHasNotReachedItsPayersShard` is expected to fail.
