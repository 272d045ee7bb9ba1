# F154: `move-shard` and `rebalance` wait for a dead destination for ever

Suspected from reading the code, and confirmed against a mock cluster.

## Cause

Only its destination can end a move. Of the three commands that wait for moves, only `remove-node` gave `MoveRunner` a timeout.

## Fix

All three fail once a destination has not answered for `--retry-timeout-s`, and name the shards. The moves stay recorded. A `rebalance` directly after the start of a node that needs longer than that must be repeated, or be given a longer timeout.

## Test

`NodeRemovalTest.failsIfTheDestinationOfAMoveIsDead`.
