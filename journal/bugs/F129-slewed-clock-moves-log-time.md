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

## Two absent sites

Another such tester showed that, with two sites absent, a node followed its own clock if that ran ahead: the estimate advances with the monotonic clock, and only three clocks could move it. A slew of 8.3% expired a hold 1.1 s early.

The estimate now also stays at or below the highest clock of the other sites, unless that is further behind than drift explains: 2 s, plus a tenth of the time without a majority's samples. So no single clock puts log time ahead, and two clocks that step back by more are still ignored.
`ClusterClockTest.ignoresAnOwnerWhoseClockRunsAheadWhileTwoSitesAreAbsent` shows it.

The cost is that two other clocks that both run slow now make deadlines late. That takes two faults, and late deadlines forget no key.

## What remains

Three clocks show only their differences, so each case below has a twin with the same samples and another right answer. No rule is right in both, and the rule that is implemented keeps the twin exact.

| Wrong while two sites are absent | Log time | Its twin |
|---|---|---|
| The owner's clock runs slow | Late, until it sees another owner's entry | Both other clocks run ahead |
| Both other clocks run slow | Late | The owner's clock runs ahead |
| The owner's clock and another run ahead | Early, at the lower of their rates | The third clock runs slow |

`ClusterClockTest` has an expected failure for each row.

A model acting as an independent reviewer checked this argument against the code, and found that it holds for a faulty oscillator, but not for a slew. Linux does not slew `CLOCK_MONOTONIC_RAW`, so a node
that read it could measure its own slew, and tell each row from its twin. That has not been tried.
