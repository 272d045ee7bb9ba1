# F73: A temporary read error at the start deleted intact data

Found by a model acting as an independent tester. All five nodes started once while reads returned EIO. Each deleted its checkpoints, history and WAL, and the acknowledged transfer existed nowhere.

## Cause

A failed read counted as a checksum mismatch, and damaged files are deleted before any peer is asked.

## Fix

A read error of the WAL, a checkpoint or a file in the root of the data directory now fails the start. History pages and index runs were never deleted for one: the former are copied from a peer, and the latter rebuilt.
The cost: a node with a lasting bad sector in those files no longer repairs itself, and needs its disk replaced or emptied.

## Test

`CheckpointTest.keepsCheckpointAndWalWhicheverReadOfTheStartFails` fails each read of a start in turn.
