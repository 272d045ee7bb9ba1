# K22: A flood that fills the links delays everybody

Listed as open in [the journal](../fair-admission.md#a-flood-on-full-links), with the attempts that failed.

## Cause

All participants share the links' queues in arrival order. The write windows shrink only after a slow write has returned, and until then they admit seconds of a link's bandwidth.

In the simulator, one bank sent transfers with 2 KB of metadata from all sites to all shards for 3 s. The slowest other transfer took 0.3 s before that.

| Each link | Flood | Slowest other transfer |
|---|---|---|
| 62.5 KB/s | 200/s | 5.1 s |
| 250 KB/s | 800/s | 2.9 s |
| 1 MB/s | 3,200/s | 3.7 s |

These runs have the [weighted admission queue](F55-groups-starve-other-bank.md), which therefore does not fix it. A simulated node has no admission controller.

## Status

Open. A fix needs a window that knows the bandwidth before the first slow write returns.

## Tests

`BandwidthScenarioTest.servesOtherTransfersWhileOneParticipantFillsAllLinks` is expected to fail.
