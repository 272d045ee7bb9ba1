# K29: Owners change without a fault when the cores are too few

Seen in [the data path's results](../data-path-results.md), at 60,000 transfers/s on 12 cores. It is open, and that run was not repeated.

## What the simulator shows

The simulator has no CPU costs, so all five nodes were paused at random instead, for half of the time and under 50 transfers/s. With pauses below 400 ms no owner changed in 30 s. With pauses below 480 ms, two of five shards did.
A pause, the heartbeat interval and the peer's own pause can add up to the 500 ms after which a node counts as failed or stalled. Whether the real run had this cause is unknown.

A longer timeout would slow every takeover, so no fix was attempted.

## Test

`StarvationScenarioTest.movesNoShardWhileAllNodesPauseForAboutALease` is expected to fail.
