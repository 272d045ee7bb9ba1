# A site whose links alone are full

## Problem

Heartbeats wait in no queue, so that a full link causes no failover. The simulator's `bandwidth-limit` fault showed the other side of
that: in 11 of 4,000 seeds, three healthy sites could not finish a transfer within 30 s. In each, a fourth site had links of a few
hundred bytes per second. A scripted case with a tenth of the needed bandwidth at one or two sites finished 628 and 264 of 1,000
transfers in 10 s.

There were two causes.

1. The slow site kept its shards. Its heartbeats renewed the lease, and a transfer of leadership needs a follower that has caught up.
2. A router that had failed over to the slow site waited there for 27 s, because answers to old pings kept arriving.

## Options

| Change | Result |
|---|---|
| Degrade a node whose backlog is 1 s above twice its peers' | Fixed the scripted case. With all links equally full, they drained at different times, two nodes counted as degraded, and their handovers kept the links full beyond 30 s. |
| Degrade it only if its peers have had no backlog for 10 s (chosen) | Both cases pass. With a degraded leader that resigns after 2 s without a successor, it fixed 6 of the 7 seeds known at the time. |
| Guard the resends of a channel per link instead of per channel | A wrong guess for the last seed. It is kept, because a resend to a slow site must not block one to a healthy site. |
| Fail over when a ping's round trip exceeds 4 s | Fixed the last seed. With all links full, the retries added load and the backlog never drained. |
| The same at 10 s (chosen) | Both pass. |
| Count a link whose frames are 8 s late as failed (chosen too) | Three further seeds had slow links between only some sites, so every owner had a quorum and no node was degraded. The rules for partial connectivity now apply to them. |

Seed 1016105 also failed on `781d042`, with a bandwidth limit in force, and passes on `37f8388`, which has the 8 s rule. Two scripted
scenarios for that rule passed without it and were dropped; `ConsensusLinkTest` covers it.

These are simulator results. No run on separate machines had a slow site.
