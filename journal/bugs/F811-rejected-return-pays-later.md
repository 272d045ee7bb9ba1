# F811: A rejected pacs.004 paid later

It was found by a model acting as an independent tester. A return for an open recall got `RJCT AM04`. The account received money, and a copy paid. A return that overtook its payment, or had a future `CreDtTm`, behaved alike.

## Cause

Only a refund that started stored its key. A refused accept and the gateway's refusals stored nothing.

## Fix

From level 6, every rejection is stored before it is answered. The exception is `DT01` for a past time, which cannot change. Level 5 can store nothing, and still has this bug. [The design](../message-outcomes-of-returns.md) has the options and the costs.

## Test

`IsoCopyScenarioTest.keepsRejectingAReturnAfterItsAccountHasFunds`, the two other `keepsRejecting` tests, and `givesTwoCopiesOneOutcomeIfFundsArriveWhileOneIsPaused`.
