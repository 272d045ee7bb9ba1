# K18: A node halts when another process takes its volume's last byte

Seen in [the runs with full volumes](../resource-exhaustion.md#volumes-of-1-gib). It is open.

## Cause

The node enters `disk_full` while a quarter of its reserve is left, which assumes that it is the only writer. If the space goes at once, the next write of the WAL, the history or a checkpoint fails, and
`TaskScope` stops the node at any failed write. A start writes too, so it can halt again. No acknowledged write is lost, and the other sites continue.

## Why it is open

Every writer would have to keep its data and resume after ENOSPC, and a failed sync must still never be retried. That was not attempted. Give the data directory a volume of its own, and free space before the restart.

## Test

`LocalFaultScenarioTest.keepsRunningWhenAnotherProcessTakesTheLastByteOfItsVolume` is expected to fail.
