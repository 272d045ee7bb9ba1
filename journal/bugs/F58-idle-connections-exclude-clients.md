# F58: One bank's idle connections exclude every other client

Found by a model acting as an independent tester.

## Symptom

With `max_connections` idle connections of one bank, the node closed every new connection, including the operator's and those of `/healthz`.

## Cause

The limit had no shares.

## Fix

`ConnectionShares` assigns a connection to the share that pays for its memory. At the limit, a new connection replaces the oldest idle one of the
largest share. Anonymous connections are one share. Nothing changes below the limit.

Counting a connection as `1 / max_connections` of the memory budget, as is done for descriptors, was rejected without a run: it would halve the limit for a lone bank,
leave that bank no memory for requests, and admit nobody with a small limit and many event loops.

Cost: a lock when a connection opens, authenticates and closes. At the limit, the largest caller loses connections, and a request that races with that has an unknown outcome.

## Tests

`ConnectionTest.closesOnlyIdleConnectionsOfTheParticipantThatHasTheMost`. `closesTheOldestAnonymousConnectionAboveTheLimit` replaces the test that expected the new connection to be closed.
