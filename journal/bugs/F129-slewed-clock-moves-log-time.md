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

## The host's own slew

A model acting as an independent reviewer pointed out that Linux does not slew `CLOCK_MONOTONIC_RAW`, so a node can measure its own slew.

Advancing the estimate with that clock alone would be worse. While one of three clocks is wrong, nothing bounds the estimate on that side, and an oscillator's ordinary 50 ppm would move it by 130 s a month.
So `SlewMeter` ignores rates up to 500 ppm, and `ClusterClock` removes a faster slew only if the result is within 250 ms, plus the sample's error, of another site's clock. No frame or file changes.

Real processes ran with two sites killed and a preloaded library that slewed clocks for 80 s. The fixed nodes ran in a cluster of 0.3.0.

| Slew | Error of a step's time with 0.3.0 | With the fix |
|---|---|---|
| The owner, by −3% | −2.34 s | At most 0.08 s, including the request's latency |
| The owner and another node, by +3% | +2.41 to +2.59 s | At most 0.08 s |

`ClusterClockTest.ignoresAnOwnerWhoseClockRunsSlowWhileTwoSitesAreAbsent` and `ignoresAnOwnerAndAFollowerWhoseClocksRunAheadWhileTwoSitesAreAbsent` show it. `SlewMeterTest` runs a corrected oscillator for 90 days without any gain.

The cost is three native calls per update, ten times a second. And NTP's correction of an oscillator that is off by more than 500 ppm looks like a slew. If two sites are absent and another clock is wrong in the oscillator's direction,
the estimate then moves by up to that tolerance, or follows that clock if it drifts away gradually.

A model acting as an independent tester then showed that the fix had no effect if a slew of 8% began before the two sites failed. Their last samples count for 10 s, and are relative to the slewed clock. Together with the local sample they moved the estimate
beyond that tolerance. The gain is now also removed from the samples of sites that are not heard (`ignoresAFastSlewThatStartedBeforeTwoSitesFailed`).
A restart of the slewed node had the same effect, because the stored estimate gains the slew of the downtime. The tolerance now includes the least distance that the restarted estimate has had from another clock, up to 2 s.
That error stays, but no longer grows (`ignoresASlewAfterARestartWhileTwoSitesAreAbsent`): 0.8 s on real processes, instead of 6.2 s after a minute. A node that starts more than 2 s from both other clocks is in the case of [F12](F12-restart-adopts-slow-clock.md).

## What remains

Three clocks show only their differences, so each case below has a twin with the same samples and another right answer. No rule is right in both, and the rule that is implemented keeps the twin exact.
A slew of at most 500 ppm counts as an error of the oscillator.

| Wrong while two sites are absent | Log time | Its twin |
|---|---|---|
| The owner's oscillator runs slow, and NTP does not correct it | Late, until it sees another owner's entry | Both other clocks run ahead |
| Both other clocks run slow | Late | The owner's oscillator runs ahead |
| The owner's oscillator and another clock run ahead | Early, at the lower of their rates | The third clock runs slow |

`ClusterClockTest` has an expected failure for each row.

If both clocks of the second row are slewed, their nodes know it, and a new field in every frame could tell the owner. That has not been tried. They cannot just leave the slew out of the time that they send, because a correction of all clocks would then never reach log time.
