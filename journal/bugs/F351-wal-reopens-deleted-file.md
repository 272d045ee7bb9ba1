# F351: A node halts when its WAL deletes a file

Found by the first full-size benchmark after [the descriptor budget](../relays.md). No release had it.

## How it showed

Without any fault, one node exited in 2 of 3 runs of `peak` with 40 M accounts, and in 1 of 4 on another host. The log of the last has a `NoSuchFileException` for a WAL file, in `WriteAheadLog.updateCounters`.
The logs of the first two were not kept. No money check failed.

## Cause

The budget keeps at most 8 WAL files open, and reopens the others by name. A background thread deleted a file and only then removed it from its directory's list. In between, the WAL's thread summed
the sizes of that list. That needs a long log and real threads, so neither the simulator nor a small cluster showed it.

## Fix

`Directory.deleteOpenFile` removes the file from the list first.

## Test

`WalFileTest.omitsAFileWithoutADescriptorFromTheSizeWhileItIsDeleted`.
