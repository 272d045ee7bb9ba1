# F849: After a forced recovery, one unavailable shard or archive stopped all writes

It was found by a model acting as an independent tester. With the archive unmounted during a forced recovery, a hold within one shard was not released 35 s after its deadline, and a freeze got 503.

## Cause

a6929df7 made `ReconciliationGuard` block every write and timer until all peers have reported, assuming that they do so soon. That undid the fix of [F85](F85-unreconciled-peer-delays-timers.md), and inverted four tests.

## Test

The bug is open. `ReconciliationGuardTest.blocksNoTimerThatTheMachineDefersForAnAwaitedPeer` is expected to fail.
