# K26: A flood of lists delays other banks, and a flood of connections evicts valid clients

Listed as open in the journal, in [resource exhaustion](../resource-exhaustion.md) and [API threads](../api-threads.md).

## Lists of holds

A `list_holds` line is admitted as one read, and then scans every shard. All lines of a batch started at once, so their scans were queued at the workers before they were charged.

`ShardListCall` now waits in its participant's `FanOutQueue`, which allows 2,048 shard reads per event loop. That covers `list_accounts` too. Cost: with 60 shards,
34 lists of a participant run at a time on each event loop, and the others wait. A model acting as an independent tester measured 76 s instead of 9 s for a batch of 10,000 lists with WAN delays.

`ListFloodTest` had 1,000 outstanding scans without the fix. The run with 1 M holds was not repeated, so the effect on the other bank's latency is not measured.

## Anonymous connections

Until a connection has presented a token, only its address tells it from a flood. If more connections arrived during its handshake than half of the anonymous memory holds, it was evicted.

**Fixed for a flood from another address.** `AnonymousMemory` closes connections of the address, or IPv6 /64 prefix, that holds the most, in steps of 128 KiB.
`AnonymousMemoryTest.keepsANewConnectionDuringAFloodFromAnotherAddress` shows it. Cost: one more sorted set, and under a flood from many addresses, a large pool that connects at once from one address is closed first.

**Given up for a flood from the client's own address, as behind a TCP load balancer, or from more addresses than connections fit.** The node must then close some of the connections, and they are equal until the token arrives. Any rule that keeps
the valid one in one run closes it in the run in which it swaps positions with a closed one.
A model acting as an independent reviewer checked this argument against the code.

`AnonymousMemoryTest.keepsANewConnectionWhileMoreArriveDuringItsHandshakeThanFit` shows that remainder, and is expected to fail.
