# F1002: The retry of a payment got 422 at a node of 0.5.0

Found by a model acting as an independent tester, as a regression of F829.

## Cause

Before the finalization, an upgraded node submitted the existing or the normal form of an e-mail alias. 0.5.0 hashes the request's own form, and saw another body.

## Fix

Until the finalization, a new payment, a lookup, a move and a deletion use only the request's own form, as 0.5.0 does. The other forms serve only to answer retries and to refuse a duplicate creation.
Another spelling of an alias is therefore unknown until then. Limiting only payments was rejected, because a lookup would have found an alias that cannot be paid.

## Test

`Level5UpgradeTest.submitsTheAliasFormOfRelease050BeforeTheFinalization`.
