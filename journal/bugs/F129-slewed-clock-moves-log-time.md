# F129: One clock that is being slewed puts log time ahead

Found by a model acting as an independent tester.

## Symptom

One host's clock was an hour behind and was slewed at 6.8 to 8.3%, which on Linux also speeds up its monotonic clock. Log time gained up to 2.9% of real time, and a hold expired before its deadline.
The slew was modelled with a preloaded library.

## Cause

`ClusterClock` continues from the last entry at 95% of the local monotonic rate. Above an error of 5.3% that outruns real time, and no other clock checked it. Since [F116](F116-log-time-lead-is-not-shared.md) the lead also spread from a drained node.

## Fix

The elapsed time is reduced by what the majority's time has lost against the monotonic clock, without its steps. It is never increased, so that jitter cannot add up between nodes.

If three clocks that were ahead are slewed back, a lead now follows their lower rate, and timeouts take that much longer.

## Test

`ClusterClockTest.ignoresAnOwnerWhoseSlowClockIsBeingSlewed`.

## What remains

Another such tester showed that, with two sites absent, a node follows its own clock if that runs ahead: the estimate advances with the monotonic clock, and only three clocks can move it. A slew of 8.3% expired a hold 1.1 s early.
The node sees the same samples if the two other clocks run slow, so no rule keeps log time exact in both cases. Following the two that fall behind would make deadlines late instead of early, and has not been tried.

`ClusterClockTest.ignoresAnOwnerWhoseClockRunsAheadWhileTwoSitesAreAbsent` is expected to fail.
