# K29: Owners change without a fault when the cores are too few

Seen in [the data path's results](../data-path-results.md), at 60,000 transfers/s on 12 cores. It is fixed for pauses that are shorter than a lease, and open for longer ones.

## How it showed

The simulator has no CPU costs, so all five nodes were paused at random instead, for half of the time and under 50 transfers/s. With pauses below 490 ms, 90 s had 22 changes of owner.

## Cause

None of those changes was an election. A node counted as stalled after 500 ms without a frame from any peer, and a pause of the peers added to its own. It then handed over all its shards, although no peer had missed it.

## Fix

While most peers report a lag of their own, a node counts as stalled only after its own pause of 500 ms, or after 1 s of silence. 300 s of the same pauses then changed no owner.
The cost is that, in an overload, a node that was cut off for less than 1 s gets its shards back without the backoff.

That fix held for its test's seed, but 31 of 160 runs with other seeds still changed an owner. With [the straggler detector](../stragglers.md) 18 did, all before the peers had reported their pauses. A node's own pause of less than 500 ms
no longer counts towards its silence, and none of the 160 does.

## What remains

With pauses of up to 540 or 690 ms, 120 s had 30 and 50 changes before the fix, and 29 and 50 with it. A follower cannot tell a pause of 500 ms from a crash before it ends, so only a longer timeout would keep
those owners, and it would delay every takeover by as much. These changes delay requests, and failed none in the simulator.

## Tests

`StarvationScenarioTest.movesNoShardWhileAllNodesPauseForAboutALease` failed without the fix. In `DegradedNetworkTest`, `degradesAPausedNodeWhileAllWorkersLag` covers a real stall beside lagging peers, and
`movesNoGroupWhileAllNodesPauseInTurnForLongerThanALease` is expected to fail.
