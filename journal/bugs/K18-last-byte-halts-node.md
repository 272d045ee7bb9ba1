# K18: A node halted when another process took its volume's last byte

Seen in [the runs with full volumes](../resource-exhaustion.md#volumes-of-1-gib).

## Cause

The node enters `disk_full` while a quarter of its reserve is left, which assumes that it is the only writer. If the space went at once, the next write of the WAL, the history or a checkpoint failed, and
`TaskScope` stops the node at any failed write. A start writes too, so it could halt again, and so could the removal of a replica, which stores its log first. No acknowledged write was lost.

## Fix

No writer needs to resume by itself. Every write is positional, and a failed creation or rename changes nothing, so `SpaceAwaitingFileSystem` repeats them every 200 ms while they get ENOSPC. To the rest of the
node that is a stalled disk. Storage and placement use it. SIGTERM ends the wait.

A failed sync still halts the node, because it can have discarded pages. So does ENOSPC on a type of file system that is not known to be local: NFS reports a failed writeback from a later write, and the next sync then succeeds.

The cost is that a waiting start does not listen yet, and shows only in the log. The removal of a replica frees nothing until its log fits.

## Tests

`FullVolumeTest` runs the storage with most writes failing, and `DiskSpaceRetryTest` gets a real ENOSPC from `/dev/full`. `FullVolumeNodeTest` checks that the storage and the placement of a whole node wait. They replace a simulator scenario, because the simulator's single thread cannot block in a write. Its full disks still halt a node.

On real processes under load, a node's tmpfs was filled twice while it ran, and before two starts. It kept running, and was caught up within 9 s of each release. All 361,500 transfers at another site got 200.
