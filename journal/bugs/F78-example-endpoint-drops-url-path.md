# F78: The example endpoint dropped the path of `--url`

Found by a model acting as an independent tester. Behind a proxy at `/ledger`, its late verdicts got 404, and approved payments expired.

## Cause

`URI.resolve` replaces the path.

## Fix

The route is appended to the URL.

## Test

`HttpVerdictSenderTest`, whose node is below a path.
