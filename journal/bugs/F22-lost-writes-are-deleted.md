# F22: A replaced replica deletes the only copy of lost writes

Found by a model acting as an independent tester.

## How it showed

A node was absent during a forced recovery, and another node of its site rebuilt its replicas. On its return it deleted them, with the only copy of
20 acknowledged transfers, and reported nothing.

## Cause

The node learned the new cluster map before the new generation. Peers send their lineage only to members, so it was never fenced, and
`ReplicaSet` deleted every replica that the map no longer assigned to it. So did a start with such a map.

## Fix

A replica that leaves its node is stopped, and its directory is renamed to `removed-shard-…`, with its log and the term that it knows. The node deletes
that once a serving replica reports an epoch of the same generation, and otherwise sets it aside. The directory survives a crash, and the shard can return to the node meanwhile.

| Option | Why not, or why |
|---|---|
| Set every replaced replica aside | Each re-replication would raise a critical alert and keep a second copy. |
| Ask a peer for its lineage | It needs a new message, which nodes of 0.3.0 cannot decode. |
| Keep the replica running until the answer | The destination of a reverted move could announce an incarnation and supersede the source again. |
| Compare terms, through the existing status call (chosen) | It cannot tell whether the generation lost anything, so it keeps the files in both cases. |

## Cost

A node that is away during a harmless generation, and is replaced meanwhile, sets its replicas aside too. Each move writes the source's log after its checkpoint once.

## Test

`RereplicationScenarioTest.setsAsideReplacedReplicasThatMissedAForcedRecovery`. `replacesSilentNodeAndKeepsEveryWriteWhenItReturns` checks that the files are deleted otherwise.
