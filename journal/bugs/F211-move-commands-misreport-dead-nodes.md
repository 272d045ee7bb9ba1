# F211: The move commands misreport dead nodes

Found by a model acting as an independent tester, from reading the code, and confirmed against a mock cluster.

## How it showed

`move-shard`, `rebalance` and `remove-node` exited with 1, which means that nothing changed, although their move to a dead destination stayed recorded.
A `move-shard` back to a dead source exited with 0, and replaced a running voter and its partial copy with the dead node.

## Cause

Every failure of `MoveRunner` was a plain `IOException`. A move back ends at once, so its node was never awaited.

## Fix

A failure of `MoveRunner` after it has recorded a move exits with 4. `move-shard` refuses a move back to a source that does not answer while the destination, already the voter, does. The route itself still accepts it.

## Tests

`NodeRemovalTest.failsIfTheDestinationOfAMoveIsDead`, `failsWithoutRemovingTheSourceIfTheDestinationOfItsCopyIsDead` and `movesNoShardBackToADeadSource`.
