# F801: A new bank's event stream ends the node

Found by a model acting as an independent tester.

## Symptom

After a restore, the first event stream of a bank that was added afterwards ended its node with `OutOfMemoryError`, also with 6 GiB of heap. Its failover ended the next node.

## Cause

After a generation, participant ids are pseudorandom up to 2^31. `EventSubscribers` and `EventSubscriptions` used them as indexes of bit sets, each of up to 256 MiB, several per shard.
Every export page and statement built one too.

## Fix

`ParticipantIdSet` keeps the consecutive ids as bits and the others in a sorted array. Shards with the same subscriptions share one union.

A confirmed read carries the set to the owner, which may run 0.5.0. A set without a large id has the old bytes. Any other is a list that 0.5.0 decodes as a bit set with the operator's
bit, so that owner returns all events, and the gateway filters them as it does for its union anyway.

| Option | Why not |
|---|---|
| A new protocol version | An operation's encoder does not know the session, and this read is the only change |
| The list for every set | Each confirmed read of a mixed cluster would return all events |
| The operator's bit for every set with a large id | That cost would be permanent |
| Consecutive ids after a generation | A lost bank's token would then belong to a new bank |

Cost: a scan does a binary search per party if a subscriber has a large id. It was not measured.

A search of the other uses of participant and token ids found only hash keys and packed pairs of 32 bits each. All other bit sets are indexed by shard, row or batch position.

## Tests

`EventSubscribersTest`, whose first case encodes 4 MiB with the old bit sets. `AgedClusterTest` reads events, exports and statements of such banks on real nodes.
