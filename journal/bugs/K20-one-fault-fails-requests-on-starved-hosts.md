# K20: One fault fails requests elsewhere on machines with CPU steal

Seen in [the promise check](../promise-check.md) and [the soak runs](../soak.md), at 60,000 transfers/s. It is open, and those runs were not repeated.

## What the simulator shows

All nodes pause at random as in [K29](K29-owners-change-without-a-fault.md), and one site is cut off for 10 s. With pauses below 400 ms, all 1,500 transfers at the other sites complete. With pauses
below 500 ms, 34 of them got 503 or 504 in one run, and none without the cut. Other limits near 500 ms failed none, and pauses of up to 600 ms failed some without any cut.

The mechanism is not known. Pausing two other sites together for 490 ms during the cut, five times, failed no request. No fix was attempted. The simulator has no admission controller, so it cannot show the 429s of the real runs.

## Test

`StarvationScenarioTest.failsNoRequestElsewhereWhenASiteIsCutOffWhileAllNodesPause` is expected to fail.
