# F822: A transfer that expired near its deadline did not use its id

It was found by a model acting as an independent tester. Its lookup got 404, and another account could pay with the id.

## Cause

No claim is stored from the request's deadline on, which makes a 404 final. That also refused the claim of a transfer that had started in time.

## Fix

The claim of a transfer that has ended has no deadline, because it can move no money. If the transfer is still open when its claim is refused, the worker waits for its end and then claims. This needs no new level.

## Options and wrong guesses

Dropping the deadline of every started transfer's claim would let a payer's shard with a slow clock credit after a 404.

## Test

`TransactionIdTest.usesTheIdOfATransferWhoseClaimMissesTheDeadline`. `keepsNotFoundFinalAfterTheDeadline` expected the 404 to stay; it now expects the expired transfer, and that no money has moved.
