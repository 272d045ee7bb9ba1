# F992: A leg or refund within one bank counted in its exposure

Found by a model acting as an independent tester, in its review of the fix of [F901](F901-hold-within-one-bank-counts-in-exposure.md).

## How it showed

While a bank without a cap was asked about legs and refunds between its own accounts, its exposure was 5,000,000 instead of 0. A new cap of 1,000 then declined a payment of 500.

## Cause

The fix of F901 covered only holds. I had judged an overcount of at most 25 s not worth a round trip, which traded a right answer for speed.

## Fix

Refunds and legs of a bank that approves debits also get the step `reserve_cap`. If the payee is on another shard, that bank is asked one round trip later; this was not measured.
Asking the payee's shard beside the approval would save that time, but needs a second way to apply the answer, and was not built.

Any payment still counts until its payee's shard has answered, and a transfer whose attestation could not be obtained does so until its verdict.

## Test

`NetDebitCapTest.countsNoLegOrRefundWithinOneParticipantThatAwaitsItsApproval`, which failed before.
