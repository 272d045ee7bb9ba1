# F901: A hold within one bank counted in its exposure

Found by a model acting as an independent tester, in 0.5.0.

## How it showed

A bank that approves debits and had no cap opened a hold of 5,000 between two of its own accounts. Until the verdict it counted as `reserved`, and a new cap of 5,000 declined a payment of 1.

## Cause

A saga whose payee's participant is unknown counts as paying another bank. Only `reserve_cap` finds that participant before `approve`, and a saga without a cap lacked the step.

## Fix

From level 6, a hold has the step whenever its payer's bank approves debits. Without a cap it is not listed, and with an attestation or a local payee it sends no message. Otherwise it costs one round trip.

The first fix left out refunds and legs, which became [F992](F992-leg-within-one-bank-counts-in-exposure.md). The overcount of a hold that was opened at level 5 remains.

## Test

`NetDebitCapTest.countsNoHoldWithinOneParticipantThatAwaitsItsApproval`, which failed before.
