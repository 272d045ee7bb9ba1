# F51: A node at a new address rejoined 28 s late

Found by a model acting as an independent tester. Its host name already had the new address.

## Cause

The JVM caches a lookup for 30 s, and a failed one for 10 s.

## Fix

A node sets both periods to 1 s. With none, each redial would be a lookup, ten times per second and connection.

## Test

`DistributionIT.nodeDialsAPeersNewAddressSoonerThanTheJvmsCacheWouldExpire`.
