# F936: A paid pacs.008 got RJCT AM05 when repeated with another timeout_ms

It was a lead of a model acting as an independent tester. The manual required the same `timeout_ms` and `deadline`, but a bank that reads `RJCT` releases the funds.

## Cause

`isRetryOf` compared the resulting deadline, which comes from the query and from `key_hours`, not from the message.

## Fix

A pacs.008 is not compared by its deadline. A JSON request still is.

## Test

`MessageOutcomeTest.comparesTheUetrAndTheDetailsButNoHeaderOrTimeout` and `IsoIdentityProcessTest`.
