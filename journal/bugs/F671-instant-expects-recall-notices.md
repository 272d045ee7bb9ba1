# F671: `bench --workload instant` fails every run

Fixed before its release. Found by `BenchProcessTest.asksBothBanksInTheInstantWorkload`, which is its test.

## Cause

The check expected a call of each type but `cancel` per completed transfer, and recalls added three types.

## Fix

It lists the three types that a transfer causes.
