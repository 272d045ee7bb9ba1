# F71: An export page that is queued across a snapshot installation halts the node

Found by a model acting as an independent tester.

## How it showed

A node with 8,000 queued export pages was paused while the others created an account and outran its log. It installed a snapshot, and halted
with `account id=1001 does not exist`.

## Cause

Only closing a replica interrupted its open history reads. A queued read kept the state machine from before the snapshot, scanned the installed
history, and looked up the new account in the old ledger. Event pages and the other bulk reads kept the same reference.

## Fix

`ShardReplica.onSnapshotNeeded` interrupts all open and queued reads, and none starts during the installation. The cost is that their callers repeat them.

## Test

`ExportScenarioTest.answersPagesThatWereQueuedWhenTheReplicaInstalledASnapshot`
