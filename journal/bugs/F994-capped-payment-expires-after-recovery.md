# F994: A capped payment was admitted and expired during a reconciliation

Found by a model acting as an independent tester, in its review of the fix of F849.

## How it showed

After a forced recovery without the archive, a payment of 5 under a cap of 10^12 held its money until its timeout, and ended as `expired`, which used its key.

## Cause

A shard uses no allowance while it awaits a peer, because it may have lost debits. The fix of F849 admitted every payment whose payee's shard was reconciled, without regard to caps.

## Fix

The owner treats a payment or group of a capped payer on its shard like one with a transaction id: it waits, and gets 503 without an effect. A payee of the same bank on that shard is exempt.
The tester's script expects these payments to complete, and so still fails. But using the allowance could exceed the cap by the lost debits. A payment on a reconciled shard can still expire if it needs a pool that is not.

## Test

`AwaitedWriteTest.admitsNoPaymentThatNeedsAllowanceOfACap`, which failed before.
