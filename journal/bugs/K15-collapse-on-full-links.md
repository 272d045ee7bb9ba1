# K15: Throughput collapses when all links suddenly fill

Seen in [a rehearsal on real processes](../peer-transport.md#a-collapse-on-full-links). The main cause is fixed. Owners can still change in the first seconds, and an election on full links can move further shards.

## How it showed

Five nodes with 20 shards and `wan` delays shared four cores. One Java client per site sent 400 transfers/s in all, with 1.9 kB of random metadata, and `dev fault bandwidth=1.5 s1 s2 s3 s4 s5` limited every link for 36 to 45 s.
By calculation such links carry about 220 of those transfers per second. Every transfer completed in the end, and all 200 balances matched.

| Build | Transfers/s, per 3 s | Lost ownerships, returns included | Slowest saga, s |
|---|---|---|---|
| Before | 50 to 302 | 10 | 9 |
| Before, with a log line per round trip | 0 to 229 | 61 | 21 |
| First fix, with that line | 0 to 223 | 30 | 38 |
| First fix, three runs | 98 to 373 | 0 | 5 to 7 |
| First fix, and s3 paused for 2.6 s | 27 to 309 | 8, all of s3's shards | 13 |
| Final fix, two runs | 123 to 353 | 0; and 9, of which 6 came before the limit | 10, 11 |

Requests waited up to 51 s with and without the fix. That is the backlog of a client that offers twice the capacity and retries.

The cluster simulator has no transport, so it shows none of this: 20 s at 3.5 or 0.35 Mbit/s changed no owner. The simulated session had a bottleneck in only one direction.

## Cause

`CongestionWindow` takes a delay for a longer route if it outlasts half of the rate, and then restores the window. With both directions full, acknowledgements wait in the opposite queue and arrive in bursts,
so single rounds measured from under a tenth to several times the real rate. A low one made the queue part of the route, the window doubled, and heartbeats waited for 1 to 2 s. The second run did that 39 times.

## Fix

The window stays at the low rate for two round trips, and the delay must outlast them. In 36 simulated cases, heartbeats with a round trip above 500 ms fell from 11,106 to 690 after the first 5 s, and the utilization rose from 75 to 78%.

The cost is that a route that really becomes longer is recognized later. After 70 to 200 ms more delay each way, the slowest frame takes 0.9 to 2.0 s instead of 0.5 to 1.8 s. With such delays on one site under `peak` at 3,000/s,
the slowest transfer took 3.8 s instead of 2.9 s, and none missed.

## What remains

- **The first seconds.** The window that suited the old bandwidth is already in flight, and can queue more than a lease. Only a window that is too small for a healthy link would prevent that.
- **Elections.** Voters send a candidate the entries that it lacks, and on a full link those delay its other frames for longer than the 2 s after which a link has failed. In the third run, s3 became degraded, a shard had no owner
  for seconds, s3's backlog reached 8 s, and nodes had no majority for up to 18 s, until the limit was lifted. That the elections caused this backlog is an inference.

| Attempt | Result |
|---|---|
| The first fix: keep shrinking the window, and restart the two round trips at every faster round | 541 late heartbeats, but the slowest transfer after a longer route took 7 s |
| Estimate the rate from the flight and the round trip | Halved the late heartbeats, and added nothing to the first fix |
| Stop the window's growth while the round trip is long | 2,608 late heartbeats, with the first fix |
| Repeat no log extension on a busy link | No change: the backlog is not reported until the first large frame has arrived |

## Tests

`SessionTest.keepsQueueShortOnceBothDirectionsAreFull` failed without the fix. `SessionTest.keepsQueueShortWhenBandwidthFallsToASixthInBothDirections` and
`DegradedNetworkTest.keepsOtherLeadersWhileAnElectionExtendsLogsOverFullLinks` are expected to fail.
