# F912: A client's payments blocked its own verdicts

Found by a model acting as an independent tester. With `maxOutstanding` of 1,000, 976 of 3,000 payments expired.

## Cause

A verdict needed a permit, and the payments that waited for it held all of them.

## Fix

Verdicts have their own permits, as do all calls from a consumer's threads, because a handler may read before it decides. Exempting them from any limit would have left their memory unbounded. A client can now have twice `maxOutstanding` operations.

## Test

`MessageConsumerTest.decidesARequestWhileAPaymentHoldsTheLastPermit`.
