# F44: `remove-node` hangs if another node of the site is dead

Found by a model acting as an independent tester.

## Symptom

With two of a site's three nodes dead, `remove-node` of one never ended.

## Cause

The plan spread the shards over all other nodes of the site, and only its destination advances a move. `rebalance --exclude` had the same fault.

## Fix

Both commands ask the remaining nodes of the affected sites for their state, and leave those that do not answer out of the plan. Such a node keeps its own shards. If none answers, the moves wait with a warning, as before.
The command does this, so it also works with nodes of 0.3.0. It costs up to 3 s per node that does not answer.

A plain `rebalance` still plans for every node. It usually follows the start of a new node, and would otherwise report success without giving that node a shard.

Test: `NodeRemovalTest.movesNoShardToOrFromAnotherDeadNode`.
