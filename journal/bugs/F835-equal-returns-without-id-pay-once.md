# F835: Two equal returns without `RtrId` both got `ACSC`, and one was paid

It was found by a model acting as an independent tester. Both were in one message, for one payment.

## Cause

Their key was the message's id and the payment's id.

## Fix

From level 6, the identity is the message's id and the transaction's index. At level 5 a copy can reach release 0.5.0, which would pay a new key again. So the old key stays there, and the second transaction gets `AM05`. It also stays after the finalization for a message that has used it.

## Test

`IsoCopyScenarioTest.paysEachOfTwoEqualReturnsWithoutAnIdOnce` and `recognizesTheCopiesOfLevel5AfterTheFinalization`.
