# F828: An exposure wrapped around at 2^63

Found by a model acting as an independent tester, in 0.5.0.

## How it showed

A bank paid 2^53 - 1 to another 1,025 times, while the operator withdrew and deposited it again. Its position was exact, but its exposure was negative, and a cap of 0 admitted its next payment.

## Cause

The positions have 124 bits, and the caps used their difference modulo 2^64. The design assumed that the sum over all shards fits a long, but withdrawals and deposits leave a net position unbounded.
The pool's available amount had the same flaw for a capped bank that receives as much.

## Options

| Option | Outcome |
|---|---|
| Refuse a payment that takes a position beyond 2^62 | Not built. No shard knows the sum, and the manual permits such positions. |
| Saturate the shards' parts | Not built. Two saturated parts of opposite signs would sum to 0. |
| **Exact amounts, which cost nothing on the wire while they are small** | Built. |

## Fix

- A read is exact at any level. `ExposureTable` adds a row of high bits for a part from 2^48, under an id that 0.5.0 ignores.
- From level 6, `PoolAmounts` counts exactly, and a recount beyond 64 bits is a `WideRecountReply`. Grants and targets stay longs, because the pool hands out at most 2^62.
- A change of a cap derives the available amount again, so putting the cap once more corrects a pool that wrapped around at level 5.
- The Java client has `exactExposure` and `exactHeadroom` as `BigInteger`. The first version changed the types of `exposure` and `headroom`, which broke every program that reads them, so those stay longs and throw beyond 64 bits.

A shard's allowance, which each capped payment changes, is still a long. It would wrap around only if that shard received over 2^62 for one bank while it had no answer from the pool, and the bank would then have too little headroom until its cap is put again.

## Tests

`CapOverflowTest`, which failed before, and `ExposureTableTest`.
