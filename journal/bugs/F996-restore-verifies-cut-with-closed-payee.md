# F996: A restore verified a cut whose payees were reopened after it

Found by a model acting as an independent tester, in its review of the fix of [F841](F841-cut-lacks-payee-of-completed-transfer.md).

## How it showed

`restore` printed "Verified" for a cut of 0.5.0, and the new cluster had eight completed transfers without their credits.

## Cause

The check asked only whether each payee exists, but a shard also refuses the credit of a closed one.

## Fix

Both use `CreditReceiver.acceptsCredit`.

## Test

`DetachedStateTest.findsTheTransfersWhosePayeesWereCreatedOrReopenedAfterTheCut`.
