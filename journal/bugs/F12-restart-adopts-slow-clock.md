# F12: Restarted nodes adopt one slow clock

Found by a model acting as an independent tester. Fixed where the log can prove the clock wrong, and open otherwise.

## How it showed

With two sites away and one clock an hour behind, restarted nodes followed that clock. A hold was captured 37 s after its deadline, and
the signatures of approval requests were an hour old.

## Cause

`ClusterClock` starts from the lowest of three samples, so that two fast clocks cannot advance log time, which never goes back.

## Fix

Until three clocks have agreed, a node skips the samples that are more than 2 s behind a time that its logs have reached. It follows a single remaining
clock for at most 15 minutes beyond the log, because the log itself can be ahead. An entry from a node that kept running corrects a restarted one in the same way.

## What remains

A clock that is slow by less than the time since the last entry is not behind the log. The nodes then see the samples T − E, T and T. They see the same
samples and the same log if the outage was shorter by E and two clocks are fast by E, so no rule is right in both cases.

Following the two agreeing clocks for a step of up to 15 minutes was written and withdrawn. It breaks the simulator's invariant that two wrong clocks
never put log time ahead, and that error lasts 20 times the step, expires holds and keys early, and fails approvals. The slow clock's error
ends as soon as a fourth site returns or the clock is corrected. A node could store its clock's error before it stops, which would cover a clock that was already wrong; that was not tried.

## Tests

`ClusterClockTest.ignoresClocksThatAreBehindTheLogWhenOnlyThreeSitesRestart`. `ignoresAClockThatIsSlowByLessThanTheOutageWhenOnlyThreeSitesRestart` is expected to fail.
