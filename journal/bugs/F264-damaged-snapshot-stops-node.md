# F264: A snapshot that is damaged after its verification stops the node

Found by one of 2,000 new seeds of the simulator, and again by one of 1,000.

## How it showed

Seed 830462 flipped a bit in `checkpoint.tmp` after the copy had been verified, and before it was loaded. The node stopped with a checksum mismatch, and the simulator allows a stop only after an error of the device.

## Cause

It was the cost of [F191](F191-snapshot-exhausts-heap.md)'s fix: the replica has freed its tables by then, so it has no state to continue with.

## Fix

The replica stays in its installation, and asks the other sites in turn for a new copy. It tells consensus nothing, which could otherwise deliver entries to it.
A copy that fails to load and still passes its checksums stops the node as before, because another copy would fail alike.

Reloading the replica's own checkpoint was rejected: it needs a replay of the log and a truncation of the history, which is a restart of one shard, for a state that is too old anyway.

## Test

`DamagedSnapshotScenarioTest.survivesABitFlipInAVerifiedSnapshot` flips bits at several times before the end of a scripted installation.
