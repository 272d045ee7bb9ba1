# Registering thousands of banks

## Problem

On busy cores, one batch of 10,000 `put_participant` lines got 503 or 504 for every line. It reproduces on release 0.4.0 with five nodes (60 shards, WAN delays)
confined to two cores after their start: 6,385 lines got 504 and 3,615 got 503, in both of two batches. With free cores the same batch took 3.8 s, and a second one 2.4 s.

## Cause

The first guess was that each change copies and broadcasts all settings. That was wrong. The maps are persistent, only the change is broadcast, and the second
10,000 cost less CPU than the first (36 s against 59 s on all nodes, where the JIT compiler had 37% of the first). In a profile, `PutParticipant.applyTo` had 5%.

The cost is linear but large: 61 shards times 5 replicas apply each change, and the control shard's replicas apply 60 confirmations, which is about 3 ms of CPU. A batch started
as many lines as its memory allowed, 6,385, and each line's 4 s deadline ran from that moment. They needed about 20 s of CPU. The nodes reported `isolated`, and the rule against
updates that have waited through a loss of the quorum refused the remaining 3,615. Admission did not slow the batch, because an operator's control writes are exempt.

## Options

| Option | Result |
|---|---|
| A longer deadline | Not built. The deadline is what keeps a delayed update from undoing a later one. |
| One confirmation per entry instead of per change | Not built. It would save less than half, and any fixed cost fails at some load. |
| A fixed window | Not built. 16 changes per round trip of 0.4 s need 250 s for 10,000, and 2,048 need 6 s of CPU within the deadline. |
| A window that grows by 1 after a change below 1 s, and shrinks by 1 otherwise | In the model of `UpdateWindowTest` it oscillated: 68 s for work that takes 50 s. It was not committed. |
| A window from Little's law: the count at a change's start, times 1 s, divided by its latency | Chosen (`UpdateWindow`). It passes the same model's limit of 60 s. |

The window belongs to the node, because the Java client sends many batches at once. Each batch may always have one change in progress, so a suspension does not wait for a bulk.

## Result

The same two cores, one run of each version on a shared host:

| Batch of 10,000 lines | 0.4.0 | With the window |
|---|---|---|
| First participants | 0 succeed | All succeed, 33 s |
| Their tokens | No batch operation | All succeed, 20 s |
| Second participants | 0 succeed | All succeed, 15 s |
| Their tokens | No batch operation | All succeed, 15 s |

A batch still gets 503 for its remaining updates if its node is paused or loses the quorum for 1 s. They had no effect, and can be sent again.
