# F221: After a reboot, two fast clocks move a log time that is already ahead

Found by a model acting as an independent tester, as a regression of [F12](F12-restart-adopts-slow-clock.md). Open.

**How it shows.** All clocks were 12 s ahead, and so is the log. Three sites reboot while two stay away. One clock is now right, and two are an hour fast. Log time advances by an hour, so holds and keys expire early.

**Cause.** A node that has rebooted skips a clock that is more than 2 s behind its log, because that usually proves the clock slow.

**Why it stays open.** The nodes have the same samples and files if the first clocks were right, the outage lasted an hour, and one clock came back an hour slow. That is F12, which takes one wrong clock; this takes three and then two. No rule is right in both.
If the clocks were corrected before the reboot, a stored lead would tell the cases apart. That has not been tried.

**Test.** `ClusterClockTest.ignoresTwoFastClocksAfterARebootWhileTheLogIsAhead` is expected to fail.
