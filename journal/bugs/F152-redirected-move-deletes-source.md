# F152: A redirected move deletes the site's only replica

Suspected from reading the code, and confirmed in the simulator.

## How it showed

A destination died after the switch and before its copy ended. The operator sent the shard to a third node, and the source deleted its replica at once. Two other sites then lost their disks, and the shard
was blocked with three lost copies. No acknowledged write was lost in that run, because a move needs four other healthy replicas, but only a forced recovery could have continued.

## Cause

The new move named the site's voter, the dead destination, as its source. A map retains only the source's replica.

## Fix

A move that replaces a switched one first reverts it, so the old source stays the source. Re-replication does the same. If the first destination serves, its move counts as finished instead.
A move back to the source now continues from the source's own replica, and `move-shard` returns before that has caught up.

## Test

`UnfinishedMoveScenarioTest.redirectedMoveKeepsTheSourceUntilTheNewCopyEnds`.
