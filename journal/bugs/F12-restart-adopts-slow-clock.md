# F12: Restarted nodes adopt one slow clock

Found by a model acting as an independent tester. Fixed unless the hosts reboot and the log cannot prove the clock wrong.

## How it showed

With two sites away and one clock an hour behind, restarted nodes followed that clock. A hold was captured 37 s after its deadline, and
the signatures of approval requests were an hour old.

## Cause

`ClusterClock` starts from the lowest of three samples, so that two fast clocks cannot advance log time, which never goes back.

## Fix

Until three clocks have agreed, a node skips the samples that are more than 2 s behind a time that its logs have reached. It follows a single remaining
clock for at most 15 minutes beyond the log, because the log itself can be ahead. An entry from a node that kept running corrects a restarted one in the same way.

The host's monotonic clock outlasts a process. So a node stores its estimate's offset from that clock in `clock-offset`, with the kernel's boot id, once three clocks have agreed. Its next process continues from that
offset as a running node would, if another site's sample is within 2 s of it. It costs a small synced file per start and per change of 250 ms, which older releases ignore.

## What remains

After a reboot, a clock that is slow by less than the time since the last entry is not behind the log. The nodes then see the samples T − E, T and T. They see the same
samples and the same log if the outage was shorter by E and two clocks are fast by E, so no rule is right in both cases.

Following the two agreeing clocks for a step of up to 15 minutes was written and withdrawn. It breaks the simulator's invariant that two wrong clocks
never put log time ahead, and that error lasts 20 times the step, expires holds and keys early, and fails approvals. The slow clock's error
ends as soon as a fourth site returns or the clock is corrected.

Storing each wall clock's measured error does not decide it either. A stored error of −E with the samples T − E, T and T also results if that clock was corrected during a shorter outage, and two others became fast by E. Equal errors are
no coincidence, because a hardware clock in local time is off by whole hours. It would also miss the usual case, a clock that the reboot itself sets back.
A model acting as an independent reviewer checked this argument against the code.

## Tests

`ClusterClockTest.ignoresClocksThatAreBehindTheLogWhenOnlyThreeSitesRestart`. `ignoresWrongClocksWhenOnlyThreeSitesRestartWithoutAReboot` and `ClockOffsetFileTest` cover the stored offset. `ignoresAClockThatIsSlowByLessThanTheOutageWhenOnlyThreeSitesRestart`, in which the hosts reboot, is expected to fail.

On real processes, three sites restarted after 40 s with one clock 30 s slow, and then with two clocks an hour fast. Log time was within 0.1 s both times.

## Regressions of the stored offset

A model acting as an independent tester found two, each with two sites away. A stopped host's clock gained 5 s, and its own sample confirmed the stored offset, which had drifted with it; log time jumped by 5 s.
And while the log was 12 s ahead, the right clock counted as slow, so two fast clocks moved log time by an hour. Only another site now confirms the offset, and no clock that agrees with it is skipped.
After a reboot the second case remains, as [F221](F221-fast-clocks-after-reboot-with-a-lead.md). `ClusterClockTest.ignoresTheDriftOfAStoppedNodesClock` and `ignoresTwoFastClocksAtARestartWhileTheLogIsAhead` show them.
