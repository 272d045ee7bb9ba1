# F997: A cap that wrapped around on 0.5.0 stays wrong after the upgrade

Open. Found by a model acting as an independent tester, in its review of the fix of [F828](F828-exposure-wraps-around.md).

## How it showed

A bank's net position passed 2^63 on 0.5.0, where it got a cap of 0. After the finalization its headroom was shown correctly, but a payment completed.

## Cause

Only a recount corrects a pool, and the activation of level 6 starts none.

## Why it is open

Recounting every cap takes five messages per cap and shard, and pauses every capped bank. A shard that has activated the level could instead report only a net debit beyond 64 bits, once the pool's shard has activated it too.
That was not built, for lack of time. Putting the cap again corrects it.

## Test

`CapOverflowTest.correctsAWrappedPoolAtTheActivationOfLevel6` is expected to fail.
