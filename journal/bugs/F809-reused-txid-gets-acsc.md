# F809: A second payment with a used TxId got ACSC

It was found by a model acting as an independent tester. Two invoices of equal amount had one `TxId`, and each its own UETR and remittance. The second got `ACSC` and paid nothing.

## Cause

`CreateTransfer.isRetryOf` compared nothing of `IsoData`.

## Fix

It compares the UETR at every level. From level 6 the gateway adds a hash of both agents, the parties' names and the remittance, which the history keeps. The hash counts only if both sides have one, so a payment of level 5 still recognizes its copy.

## Options and wrong guesses

- A hash of all details would be cheaper. But a sender that writes a repetition anew can change `AccptncDtTm`, and would get `RJCT` for a paid payment.
- We assumed that the settings have the cluster's level. They have only a finalized one, so a new cluster would never have sent the hash. The gateway now asks its node.

## Cost

The hash and `CreDtTm` add 14 bytes to each pacs.008's log entry and history record. The hash has no key, so whoever reads the history can test a guess of all those texts together.

## Test

`MessageOutcomeTest.comparesTheUetrAndTheDetailsButNoHeaderOrTimeout`, `recognizesCopiesAcrossTheFinalization`, and `IsoIdentityProcessTest`.
