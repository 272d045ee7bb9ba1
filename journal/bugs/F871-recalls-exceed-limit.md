# F871: One batch opened 250 recalls of a payment

It was found by a model acting as an independent tester. The limit is 16 within the key period.

## Cause

Only the gateway's read before the write counted them.

## Fix

The owner's key check counts them too. It admits one recall of a payment at a time, and already reads these records. Apply is unchanged, so this holds at level 5 under an upgraded owner. A counter in the state would have needed a level, and memory for ended recalls.

## Test

`RecallTest.keepsTheLimitOfRecallsIfGatewaysHaveReadBeforeItWasReached`.
