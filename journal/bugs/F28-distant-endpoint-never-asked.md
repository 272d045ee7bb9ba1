# F28: A distant HTTPS endpoint was never asked

Found by a model acting as an independent tester. With an endpoint 80 ms away, up to 9 of 20 payments expired without any fault.

## Cause

A post carries the lease of the moment when it was built. The TCP and TLS handshakes outlasted that lease, the post failed, and its connection was closed, so each repetition began with new handshakes.

## Fix

That failure returns the connection to the pool, where the repeated post finds it under a fresh lease. The lease check is unchanged.

## Test

`ApprovalPosterTest.keepsTheConnectionWhoseOpeningOutlastedTheLease`.
