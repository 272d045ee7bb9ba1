# K20: One fault fails requests elsewhere on machines with CPU steal

Seen in [the promise check](../promise-check.md) and [the soak runs](../soak.md), at 60,000 transfers/s. The part that the simulator shows is fixed. Those runs were not repeated.

## What the simulator shows

All nodes pause at random as in [K29](K29-owners-change-without-a-fault.md), and one site is cut off for 10 s. With pauses below 400 ms, all 1,500 transfers at the other sites complete. With pauses
below 500 ms, 34 of them got 503 or 504 in one run, and none without the cut. Other limits near 500 ms failed none, and pauses of up to 600 ms failed some without any cut.

## Cause

With one site cut off, a node has a quorum only while it hears two of the other three. A pause and a heartbeat interval can add up to the 500 ms after which a peer counts as failed, so nodes lose their
quorum for moments. `Router` answered at once in that state: 503 for a new call, and 504 for one that an earlier attempt may have applied. Twenty rounds had 12 of the first and 113 of the second.

## Fix

A call waits until the worker has had no quorum for 1 s. It is not sent meanwhile, so a later 503 still means that it had no effect. A node that has never had a quorum refuses at once. The same twenty rounds then had no failure.

The cost is that a site that is really cut off refuses 1 s later: after 1.5 s in one run of `bench`, where P7 allows 3 s.

## What remains

The simulator has no admission controller, so it cannot show the 429s of the real runs, and nothing shows that they have ended. Longer pauses are failures of further sites.

## Tests

`StarvationScenarioTest.failsNoRequestElsewhereWhenASiteIsCutOffWhileAllNodesPause` failed without the fix. `RouterTest` covers the wait and its end.
