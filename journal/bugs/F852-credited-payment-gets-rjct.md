# F852: Credited payments and paid returns got RJCT after a forced recovery

It was found by a model acting as an independent tester. A pacs.008, pacs.004 or pacs.028 about a payment with a missing debit got `MS03` or `AG09`, so its bank would release the funds.

## Cause

The missing debit is reported as `invalid_state`, and `ReasonCodes` mapped that code to `RJCT`. With a lost claim the payment was not found at all.

## Fix

A problem has the flag `awaitsRepair`, and `Problems.mayHaveMovedMoney` decides between `PDNG` and `RJCT`. The flag is a trailing field that 0.5.0 ignores. [F922](F922-lookup-of-missing-debit-gets-404.md) finds the payments without a claim.
An expired pacs.008 of a missing debit is now submitted as a retry, which repairs it.

## Options and wrong guesses

- A new error code would change the JSON API, and 0.5.0 cannot decode it.
- The first version passed its engine test and failed the script: the gateway turns each problem into an exception and back, which dropped the flag.

## Test

`IsoEndpointTest.reportsAMissingDebitAsPending` and `MessageOutcomeTest.repairsAMissingDebitAfterThePayersAliasHasMoved`.
