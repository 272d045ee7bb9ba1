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

## A failed attempt: slow start

The window started small, and fell back to that size plus twice the demand. The links had 62.5 KB/s.

| Window | Slowest other transfer |
|---|---|
| Starts at 48 instead of 384 | 3.1 s |
| Starts at 12, also if it at most doubles per round trip | 3.1 s |
| The same, and its minimum grows only while writes return within 500 ms | 1.9 s |

The minimum window holds 1 s of a link's bandwidth, and a transfer needs three commits, which explains the 3 s. The last variant passes the test narrowly, but only moves the failure: a replica whose commits take over 500 ms,
as on slow disks, stays at 12 writes instead of 384, and refuses the rest. Three tests of `WriteWindowTest` and two of `BurstScenarioTest` failed with it, so it was not kept.

## On a real cluster

`noisy-neighbor` ran once on six cores, with 10 shards, links of 2 Mbit/s, and a flood of 40,000 plain transfers/s, of which 12,592/s were served. None of the other bank's 2,000 transfers failed, but they took
1.9 s at the median and up to 9.7 s, and owners changed four times. That run had the [repetition of refused writes](K21-flood-refuses-large-banks.md). A flood with metadata was not repeated.

## Status

Open. A fix needs a window that knows the bandwidth before the first slow write returns, and that tells a full link from a slow disk.
A slow start per participant has the same fault as the attempt above, for a large bank on slow disks. One for large writes alone would pass the test, but plain transfers fill a window with about as many bytes. Neither was built.

[Local backpressure](../local-backpressure.md) did not change that: the first windows are still in flight before a write returns.

## Tests

`BandwidthScenarioTest.servesOtherTransfersWhileOneParticipantFillsAllLinks` is expected to fail.
