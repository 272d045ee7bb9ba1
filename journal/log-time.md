# Log time with wrong clocks

## Problem

Log time was the median of the clocks heard in the last 10 s. With two sites cut off, two wrong clocks are the median of three, and moved log
time by an hour. Log time never decreases, so after the correction it stood still for an hour, no hold expired, and nothing reported it.

## Options

| Option | Result |
|---|---|
| The third highest clock | Needs three clocks to jump ahead. With three sites connected it is the minimum, so one slow clock stops time. |
| Clamp the running estimate between the third highest and the third lowest clock (chosen) | Moves only as far as three clocks require. The first estimate of a process is the third highest, because its own clock may be the wrong one. |
| Let log time go back | Deadlines, daily limits and history files all assume that it does not. |
| Continue from the log at the full rate | The error stays for ever, and every positive sampling error accumulates. |
| Continue at 99% | An hour takes four days to disappear. |
| Continue at 95% (chosen) | An hour takes 20 hours. The longest transfer timeout, 25 s, takes 26.3 s and stays within the 30 s of P2. At 80% it would not. |

The clock is per node, not per shard. Followers then measure the age of entries on the clock that stamped them, and the shard runtime
needed no change.

## The slew stopped under load

On a real cluster, a lead of one hour did not fall for 106 s. The published time runs at the full rate between its updates, so each new entry was slightly ahead of
the slewed time and became its new anchor. The test had missed that because its cluster was idle. An anchor now lies 20 ms before its entry.
