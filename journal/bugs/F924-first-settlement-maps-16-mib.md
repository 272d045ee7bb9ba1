# F924: The first settlement of a shard took 16 MiB of each replica's disk

Found by a model acting as an independent tester. 300 settlements took 944 MiB per node, which no limit counted.

## Cause

Each of a table's arrays started with a segment of 4 MiB.

## Fix

The first segment starts at 4 KiB and doubles up to 4 MiB, which also helps the tables of a forced recovery. A replica's first settlement now maps 16 to 24 KiB. Starting on the heap would only have delayed the jump. The space is still outside the limits, but is proportional to the operator's settlements.

## Test

`MappedScratchSpaceTest.mapsSpaceInProportionToATable`.
