# F121: `remove-node` could not remove the dead destination of a waiting move

It was found by a model acting as an independent tester. A move waited for a node that was down, and `remove-node` for that node failed with "still hosts or receives shards".

## Cause

`ClusterCommand.removeNode` handled only the moves whose source is the node.

## Fix

It first cancels the moves to the node whose voter has not switched. There is no cost.

## Test

`ClusterCommandTest.movesShardsToANewNodeAndBackAfterItDies`.
