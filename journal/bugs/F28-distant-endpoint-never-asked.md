# F28: A distant HTTPS endpoint was never asked

Found by a model acting as an independent tester. With an endpoint 80 ms away, up to 9 of 20 payments expired without any fault.

## Cause

A post carries the lease of the moment when it was built. The TCP and TLS handshakes outlasted that lease, the post failed, and its connection was closed, so each repetition began with new handshakes.

## Fix

That failure returns the connection to the pool, where the repeated post finds it under a fresh lease. The lease check is unchanged.

## Test

`ApprovalPosterTest.keepsTheConnectionWhoseOpeningOutlastedTheWriteDeadline`.

## Second attempt

A model acting as an independent tester showed that this fails if connections are not reused: with answers after 1 s, or with `Connection: close`, up to 195 of 1,500 payments expired.
A post now reads the present lease of its epoch when its connection is ready. `EndpointQueueTest.extendsTheLeaseOfAPostWhileItsConnectionOpens` covers it, but needs the new type and so cannot run without the fix.

Since [relays](../relays.md), a post may be written until 2 s after the lease check, which leaves it at least 1 s to connect. `PushDeliveryTest.leavesAPostOneSecondToConnect` replaces that test.
