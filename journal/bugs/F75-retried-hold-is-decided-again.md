# F75: The retry of a captured hold is decided again

Found by a model acting as an independent tester.

## How it showed

A hold of 100 was captured with 55, and a forced recovery lost it on the payer's shard. Its retry was `held` again. An accept of 70 got 200 with `captured_amount` 55, and
without an accept the hold expired and never debited the payer.

## Cause

A retry ran every step again, and found the surviving credit only at the credit step.

## Fix

From feature level 4, the retry of a missing debit checks the payer, holds the funds and completes in the same commit, with the amount of the credit. It asks no endpoint again, and so sends no `credited` either.
A cluster of 0.3.0 has the bug until its upgrade is finalized. [F79](F79-declined-retry-binds-the-key.md) covers a retry that precedes the reconciliation.

## Test

`LossTest.completesTheRetryOfACapturedHoldWithTheCapturedAmount`.

## Second attempt

Found by a model acting as an independent tester. A hold of 10,000 was captured with 55, and its payer spent 1 of the rest. With a balance of 9,999, the retry got 409 `insufficient_funds`,
because it checked and held the amount of the request before it released the rest.

The retry now checks the funds and the limits for the credited amount and its fee, and holds only those, so its account entries have no `release`. Its record keeps the amount of the request.
The test is `LossTest.needsOnlyTheCapturedAmountAndItsFeeForTheRetryOfAHold`.

## Third attempt

Found by a model acting as an independent tester. Statements and exports derive an entry's fee from the amount in its transfer's record, so the `hold` entry of such a retry had a fee of -4,943.

The entry alone cannot tell the two kinds of hold apart, because the captured amount and its fee can exceed the requested amount. A flag would add a column to every stored transfer. The retry now records no `accept`
step, which it never had, and `TransferRecord.toTerms` takes the captured amount for a completed hold without one. The retry of a leg likewise has no `commit` step.
The test is `LossTest.showsTheFeeInTheEntriesOfARetriedHold`.
