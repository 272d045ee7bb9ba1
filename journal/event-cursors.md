# Event cursors that never skip

## Problem

A cursor is one history offset per shard, and offset 0 meant "the oldest record". A stream without a cursor sent zeros until each
shard had delivered a page, and resuming from them after a deletion skipped 127,000 transfers with status 200. A replay from the
oldest record also raced with the deletion of the file that it was reading.

## Decisions

- **A stream resolves its start before it sends anything.** A released cursor's 0 now means offset 1, the start of the history. That
  refuses some cursors that would have skipped nothing, but the cursor does not say which.
- **A cursor has a 32-bit checksum of the 256 bytes before each offset.** After a forced recovery that lost writes, transfers of the
  same sizes refill the same offsets, and an old cursor skipped them. The alternative, a generation number in the cursor, would also
  refuse every cursor after a recovery that lost nothing. Released cursors have no checksum, and keep that exposure.
- **A scan leases its file on the replica that served it.** The lease is local and not durable: the checkpoint omits the file as
  usual, and only the deletion waits. A stream that waits for its client renews its leases every 5 s.

| Bound on a lease | Result |
|---|---|
| A fixed time past the expiry | Right for one rate only. With 60 full files, a reader of 1,000/s needs a day for the first ones. |
| A fixed number of expired files | Cuts off every stream when the operator shortens the period |
| Growth of the shard's history since the first delayed deletion (chosen) | A reader that is faster than the writer never reaches it |

The first limit was two files. A test reader at 1.5 times the writer's rate, which started slowly, was cut off by uneven record
sizes, so it is four. New streams start after the expired files, or a series of them would keep those files for ever. A client that
resumes the same cursor every minute without progress still keeps them, up to the limit.

## Measurement

Five local nodes with two shards took 60,000 transfers/s. After 87 s all clocks moved ahead so that the first 256 MiB file of each
shard expired 6 s later, and a client started a replay without a cursor, at up to 130,000 transfers/s. One run each:

| Version | Replay | Its first cursor, used afterwards |
|---|---|---|
| `f2ea448` | 410 after 10 s and 603,136 transfers | 200 |
| With leases | Caught up after 90 s: 10,636,000 transfers, no gap and no duplicate. The file was deleted between 75 and 90 s. | 410 |
