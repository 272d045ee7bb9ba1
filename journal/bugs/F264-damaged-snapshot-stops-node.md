# F264: A snapshot that is damaged after its verification stops the node

Open. Found by one of 2,000 new seeds of the simulator.

## How it shows

Seed 830462 flips a bit in `checkpoint.tmp` after the copy has been verified, and before it is loaded. The node stops with a checksum mismatch, and the simulator allows a stop only after an error of the device.

## Cause

It is the cost of [F191](F191-snapshot-exhausts-heap.md)'s fix: the replica has freed its tables by then, so it has no state to continue with. The node restarts from its own checkpoint, which the seed does not reach.
Reloading that checkpoint without a restart would avoid the stop, and has not been tried.

## Test

`DamagedSnapshotScenarioTest.survivesABitFlipInAVerifiedSnapshot` is expected to fail. It first replayed that seed, which the next change of timing broke. It now flips a bit at several times before the end of a scripted installation.
