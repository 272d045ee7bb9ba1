# F896: `bench` printed 571 MB for 500 rates

Found by a model acting as an independent tester. The summary grew with the square of their number.

## Cause

Each rate printed the time table of every phase with the same rate.

## Fix

Each rate takes the next table.

## Test

`SummaryPrinterTest`.
