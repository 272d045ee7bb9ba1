# F87: A replica that is fenced during its removal is deleted

Suspected by a model acting as an independent tester, and confirmed in the simulator. It has not been seen on real processes.

## How it showed

A node returned with entries that a forced recovery had lost. Consensus fenced its replicas while the node's agent was about to apply a map that had replaced them.
The files were deleted, and with them the last copy of those writes.

## Cause

`stopGroup` returns null for a replica without an entry, and also for one that consensus has stopped already. `ReplicaSet` took both for the first case, and ignored the report of the fence because the replica was closing.

## Fix

`ReplicaSet` keeps that report, which always precedes the result of `stopGroup`, and sets the files aside. It costs nothing.

## Test

`FencedReplicaScenarioTest.setsAsideFencedReplicasThatAMapRemovesBeforeTheirRebuild`.
