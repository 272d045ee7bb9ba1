# F917: 100 partial returns of one payment ended with an unknown outcome

It was found by a model acting as an independent tester. The command gave up after 12 to 14 s on a healthy cluster, with a third of them paid.

## Cause

Since [F622](F622-repeated-return-pays-twice.md), the shard refused a return if the payment's refund counter had changed after the gateway's read, because a copy might have accepted a recall. So one return succeeded per round trip.

## Fix

From level 6, the owner's key check looks for exactly that accept, which has the key hash of the refund. The old rule remains while the shard has a loss, because a repair accepts a recall without a key. A version of the last accept in the counter would have changed the snapshot.

## Test

`IsoCopyScenarioTest.paysAllPartialReturnsOfOneMessageInTheFirstAttempt`. `returnsOnceIfARewordedRepetitionAcceptsARecallWhileTheRefundIsPaused` and `PaymentReturnTest` keep the protection.
