# F247: `cluster` commands exit with 1 after they have changed the cluster

Found by a model acting as an independent tester.

## How it showed

One shard lacked a majority. `undrain`, `move-shard` and `add-node` each took effect, and exited with 1 after about 50 s, which means that nothing changed.

## Cause

The control shard commits the map, and its response waits for every shard. `AdminClient` threw the failure of its last attempt, such as a refused connection, and forgot the earlier timeouts.
[F211](F211-move-commands-misreport-dead-nodes.md)'s fix counted only moves that had a response.

## Fix

`AdminClient.callAnyNode` throws `OutcomeUnknownException` if any attempt of a write may have applied. `ClusterApi` remembers that, and every successful write. Any later failure of the command exits with 4.

A connection that fails for another reason than a refusal, a connect timeout or a rejected certificate also gives 4, as with `http` at a TLS port. The client cannot tell that from a lost response.

## Test

`NodeRemovalTest.exitsWith1OnlyIfNoAttemptCanHaveChangedTheCluster`.
