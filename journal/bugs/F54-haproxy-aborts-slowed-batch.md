# F54: The shipped HAProxy configuration aborted a slowed batch

Found by a model acting as an independent tester. A payroll of 20,000 lines ended partly paid and without its results, with no fault.

## Cause

`tcp-ut 700ms` also ends a connection whose receive window stays closed, which is how a node slows a batch.

## Fix

Batches have a backend without `tcp-ut`, which tracks the same health checks. Removing the option everywhere would have left reads on a silent connection waiting for a minute.

That was not enough. On three busy cores, four of five reruns still lost the payroll, and the three with HAProxy's log showed why: two checks of 350 ms had timed out, and `shutdown-sessions` ended the batch.
That backend now keeps its running batches, which also lets a stopping node finish them.

The cost: a batch at a paused site, or one with unacknowledged data on one silent connection to a healthy node, now waits for `timeout server`, and operators edit two lists of addresses.

## Test

`HaproxyConfigTest.keepsABatchWhoseBodyTheNodeReadsLate` and `keepsARunningBatchWhenItsNodeFailsTheHealthChecks`.
