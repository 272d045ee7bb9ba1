# F827: A camt.053 omitted 13 currencies

Found by a model acting as an independent tester. A window with a payment in XDR gave an empty statement.

## Cause

`WindowStatement` skipped every currency without an exponent, and ISO 4217 gives none to XDR, the metals and nine other codes.

## Fix

These are stated in whole units, as the ledger counts them. XXX also marks the statement of an empty window, so that case now has its own flag.

A registered currency has no known exponent and no valid code, and was omitted silently too. `GrpHdr/AddtlInf` now names it. Whole units could be wrong by a factor of 100 for a new ISO code, and a refusal would withhold the other currencies.

## Test

`WindowStatementTest`.
