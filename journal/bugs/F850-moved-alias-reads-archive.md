# F850: New payments from a moved alias read the archive

It was found by a model acting as an independent tester. They got 504 while it hung.

## Cause

The search for an earlier attempt used the public lookup, which covers the whole history.

## Fix

It reads only the unexpired claim. `GetClaim` has a trailing flag for that, which 0.5.0 ignores, so it needs no new level.

## Test

`MessageOutcomeTest.readsNoExpiredClaimForAPaymentFromAMovedAlias`.
