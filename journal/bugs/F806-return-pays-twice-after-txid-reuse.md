# F806: A repeated pacs.004 paid twice after its `TxId` was reused

It was found by a model acting as an independent tester. A return of a 25-hour-old payment paid. The payer's bank reused the `TxId`, and a copy of the return then debited the new payment's payee.

## Cause

The lookup took the id's newest holder, and the return's key was scoped to that payment's account.

## Fix

From level 6, the first copy binds the bank's `RtrId` to one payment. At every level, `HolderSelection` compares all holders with the message's references, and refuses a return or recall that fits several. Before that refusal it looks for the return's key at each holder, which finds a copy that paid at level 5.

Taking the newest holder that precedes `CreDtTm` was rejected: a return can follow months later, so it would still debit the wrong customer. [The design](../message-outcomes-of-returns.md) has the options and the costs.

## Test

`IsoReferenceScenarioTest.returnsOnceIfTheTxIdIsReusedBetweenTwoCopies` and `refusesAReusedTxIdUnlessAnotherReferenceSelectsOnePayment`, at levels 5 and 6.
