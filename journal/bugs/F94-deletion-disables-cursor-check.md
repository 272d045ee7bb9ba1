# F94: A deletion on one shard disables the check of an event cursor

Suspected from the code by a developer, and then reproduced in the gateway's tests.

## How it showed

A cursor covered a transfer that a forced recovery lost, and a new transfer took its offset. The cursor was accepted, so the stream skipped the new transfer.

## Cause

A cursor had one checksum for all shards. It was unknown if retention had deleted the 256 bytes before any offset, which lasts on an idle shard.

## Fix

From feature level 4, a cursor has a checksum for each shard. Shards share one only beyond 64, which keeps a cursor of 4,096 shards within the request line. Earlier cursors stay valid, and a cluster issues
them until it is finalized, because a gateway of 0.3.0 refuses the new format.

Refusing every cursor without a checksum after a recovery was rejected: the stream's next cursor would have none either.

## Cost and limits

A cursor of 60 shards is 315 characters longer. The shard at the boundary itself stays unchecked, which matters only if its lost writes are as old as the retention period.

## Test

`EventStreamTest.checksTheOtherShardsOfACursorAtTheRetentionBoundary`.
