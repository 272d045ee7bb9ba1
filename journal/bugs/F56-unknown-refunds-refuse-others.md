# F56: Refunds of unknown ids get other banks and the operator refused

Found by a model acting as an independent tester.

## Symptom

One bank sent batches of refunds of unknown ids to a cluster with 60 shards. Another bank's transfers and the operator's freezes got 429.

## Cause

Such a refund may be a retry whose original has been deleted, so `RefundCall` asks every shard. It did so as the operator, who was charged for
it, and for all lines of a batch at once, which filled the workers' queues.

## Fix

The search runs as the caller, and as the operator only where a node of 0.3.0 refuses that. `FanOutQueue` limits each participant to 2,048
shard requests of such operations per event loop, and the others wait. Cost: a participant's refunds of unknown ids wait for each other.

## Tests

`FanOutTest`, and `RefundCallTest.searchesAsTheOperatorIfAnOlderNodeRefusesTheCaller`.
