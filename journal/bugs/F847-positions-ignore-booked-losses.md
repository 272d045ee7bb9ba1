# F847: Positions ignored booked losses

It was found by a model acting as an independent tester. After `audit resolve` had returned a missing credit to its payer, the positions, the window and the exposure still counted the payment, so the banks would settle wrong totals.

## Cause

A booking is a deposit or a withdrawal, and neither enters a position.

## Test

The bug is open. `BookedLossPositionTest` is expected to fail.
