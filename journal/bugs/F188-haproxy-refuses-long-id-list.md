# F188: The HAProxy configuration refused a read of 1,000 long ids

A model acting as an independent tester suspected it, and a test confirmed it. `?ids=` with 1,000 ids of 16 digits did not reach the node.

## Cause

A request's head must fit HAProxy's buffer, which has 16 KiB by default.

## Fix

`deploy/haproxy.cfg` sets `tune.bufsize 32768`, which doubles the proxy's buffers.

## Test

`HaproxyConfigTest.forwardsTheUrlOfAThousandLongIds`.
