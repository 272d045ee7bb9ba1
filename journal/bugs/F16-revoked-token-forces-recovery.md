# F16: A revoked admin token ran a forced recovery

Found by a model acting as an independent tester. The head of the request arrived before the revocation, and its body afterwards.

## Cause

The token was checked only at the head. Shards check it again, but a route that must work without a quorum reaches no shard.

## Fix

`BodyAggregator` checks the token again when the body ends, for every route.

## Test

`OperatorRoleTest.refusesARequestWhoseBodyArrivesAfterTheRevocation`.
