# Latency per hop, and where the owners are

## Problem

At the highest rate the nodes run in cycles of about 12 ms, which add 90 ms to a transfer. The profile is flat, so a shorter path at the same cycle
length looked like the better way to a higher rate.

## Method

All runs are `peak` at 130,000/s on 5 x 1 nodes with 2 to 4 M accounts, on 14 cores of a busy host. For the first two tables the interval was fixed, and one cluster
changed its variant every 3 s. Latencies are the medians of a variant's seconds.

## Where the time goes

| Mean, ms | Interval of 12 ms | 8.4 ms |
|---|---|---|
| A cycle's work | 5.8 | 4.3 |
| A frame to another site's worker, beyond the link's delay | 9.5 | 6.9 |
| From a WAL append until consensus learns of its sync | 5.8 | 4.2 |
| The sync itself | 1.4 | 0.9 |
| A committed entry waits for its worker | 5.0 | 3.7 |

A transfer has about eleven such hops, and none dominates. The shorter interval saved 26 ms of p99 and cost 8% of the nodes' CPU in this run, and 5 ms for 7% in another.

## Options

| Variant | p50, p99 in two runs, ms | Node cores |
|---|---|---|
| Unchanged | 370, 488; 362, 483 | 7.8; 6.2 |
| The sockets are read again after the apply, so that forwarded writes and messages leave in the same cycle | 376, 498 | 8.0 |
| Also, a cycle that finds the sockets in use leaves its flush to their user | 373, 495; 365, 483 | 8.1; 7.0 |
| Also, a second WAL sync at the end of the cycle | 377, 495; 360, 475 | 8.0; 6.9 |

They shortened a hop between sites by under 2 ms and lengthened the cycle, because a node's two cycle threads already read the sockets for each other. None was kept or committed.

**Checkpoint tables in bit-packed columns** were tried for the bytes written. In `ApplyBenchmark` a shard of accounts grew from 10.1 to 11.2 MB, and one with 1 M holds shrank from 57 to 49 MB.
Checkpoints are mostly accounts, so the rows of differences stay.

## Owners in the three central sites

The slowest transfers of the `wan` profile cross between s1 and s5 three or four times. This experiment changed one line of `SuccessorOrder`, so that s2, s3 and s4 were the preferred sites of all 18 shards.
The builds alternated, with 0.5 to 2.6 cores of steal.

| Owners | p50, ms | p99, ms | CPU per saga, µs | Owner changes |
|---|---|---|---|---|
| All five sites | 333, 333 | 454, 444 | 67, 68 | 0, 0 |
| Three central sites | 319, 300 | 391, 375 | 66, 65 | 0, 2 |

That is the largest gain found, and it was **not adopted**. Two sites would execute no saga, although five are meant to be active. By calculation, a dead site would interrupt a third of the sagas instead of a fifth, and the central
sites' links would need two thirds more bandwidth. A real design would also need all nodes to agree on which sites are central.
