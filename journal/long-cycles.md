# Long cycles on lossy links, and the restart of a whole cluster

## Problem

On 4-core machines with CPU steal and 0.1% loss, [an overload changed about 100 owners](soak.md), and sagas ended 35 to 86 s after a total power loss.
The guess was that replay and compilation left no CPU time for heartbeats.

## Causes

Samples of each thread and of the kernel's counters refuted the guess. While nodes lost their majority, their machines had 0.8 to 1.5 idle cores. Four of them
dropped 5,600 to 62,000 datagrams because the socket's buffer was full. Those four were `isolated` four to six times each, and the others once.

A node that waits for cores [runs in cycles](shared-cycle.md) of up to 20 ms. That was measured on links without loss, which use TCP. A lossy link uses datagrams, and three parts of that path
assumed a poll every half millisecond:

| Cause | Effect | Change |
|---|---|---|
| A poll read at most 64 datagrams | 3,200 a second at 20 ms. The rest queued in a 4 MiB buffer, with the heartbeats among them. | A poll empties the buffer |
| The pacer allowed 2 ms of datagrams per call | A tenth of the window's rate | A sender that was waiting may use the time that it missed, up to 50 ms |
| The receiver acknowledged the first datagram of a poll | The sender took the receiver's cycle for a queue, and each random loss for its overflow | It acknowledges the last, as it already did on TCP |

In the simulated session, with 1% loss and cycles of 25 to 100 ms, the last two left 5 to 64% of the offered rate. All of it arrives now.

| Further cause | Change |
|---|---|
| A cycle ran a worker for 10 ms and then slept, even with a backlog | The next cycle follows at once |
| A restarted node took all retries once one shard answered: up to 657,000 open operations | It refuses until every shard answers and the interrupted sagas have ended, for at most 10 s after the first shard |
| The replay began only when the fourth site listened | It begins with the third. A recovering replica sends no channel message, so this has the effect of a later checkpoint. |
| A replica that was still replaying could win the election | It campaigns last |
| The WAL and the shards were opened one after the other; each restored account waited for a cache miss; the first signature ran interpreted behind the eager compilations, for 1.2 s more | Both open at once; the index is built in a second pass; the key is checked before the classes are preloaded |
| Indexing the shards' recent keys took 3.5 s on one thread, mostly interpreted, because the queue of eager compilations raises the compilers' thresholds | Three threads, and no feedback from the queues. The options alone took one node's opening from 5.9 to 3.5 s. Without `SkipTier2IfPossible` it took 3.0 s, but the first load needs that option. |
| In an overload, the slowest machine counted as [starved](starved-node.md), because admission keeps the median peer current | The rule is suspended while most nodes are busy and the load is limited or has just risen |

## Options that were not built

| Option | Why not |
|---|---|
| A thread and a socket for heartbeats alone | After the changes, the longest silence on any link in an overload was below 400 ms. A thread that works while consensus hangs would also hide that fault. |
| Timeouts that grow with the observed delay | The same measurement. They would lengthen a takeover under load. |
| Indexing recent keys after the node listens | It would shorten the start, but an owner cannot check a key without the index. |
| More frequent checkpoints | They would shorten the replay, but the bytes written per transfer already miss their target. |

## Runs

All had 5 x 3 machines of 4 cores, `wan` delays, 0.1% loss, MTU 1500, TLS and 40 M accounts. In all runs but the last, some machine had more than one core of steal, and which one changed
from run to run. The builds were not alternated, so the runs do not show the gain of the later changes.

### Total power loss with s2 down

The end is the time by which some node had logged, for each shard, that its inherited sagas had finished. Times are seconds after the restart.

| Changes, cumulative | Last node listens | Last saga ends | Most steal, cores | Remark |
|---|---|---|---|---|
| None | 17 | 55 | 1.5 | Profiled |
| Transport, cycles and the refusals at the start | 16.7 | 25.5 | 1.9 | Killed processes without witnesses and page cache |
| Earlier replay, the election and the accounts' index | 17.8 | 26.6 | 1.2 | |
| WAL beside the shards, and the first signature | 16.9; 14.7 | 25.6; 21.1 | 1.5 | In the second, three nodes ran without `SkipTier2IfPossible` |
| No feedback from the first compiler's queue | 21.1 | 31.0 | 1.8 | Four generators had nearly finished |
| All | 14.9; 15.1; 9.9 | 28.3; 21.6; 26.3 | 1.8; 1.3; 0.4 | In the first, one generator was still creating accounts |

The fastest machine listens after 4 to 6 s. The recovery ends 3 to 6 s after the slowest does, of which 2 s are the wait for the absent site, and the replay, elections and
reconciliation take the rest. In the last run every shard had recovered after 14.4 s, but owners were still replaying at 24 s. **The replay is the bottleneck without steal.** A node's two
workers apply about 200,000 sagas/s, and its log held about 145 s of load, because all shards had written their checkpoints together after the previous restart.

`bench` ran through the losses of the fourth and fifth rows with no violation and 4,718 misses.

### 300,000/s for 15 s, three times

| Changes | Goodput, thousands per second | Nodes that handed over their shards |
|---|---|---|
| Transport and cycles | 247; 257; 254 | Five times, for slow workers. No node lost its majority. |
| No handover in a saturated cluster. One generator was late, so about 250,000/s were offered. | Nearly all | Once, with 2 cores of steal |
| The same, with all generators | 269; 190; 288 | None |

## After the promise check

One power loss on `7006193a` ended its last saga after 55 s. The first node to finish its replay became degraded, and handed 14 shards to replicas that were still replaying. The logs do not name the
cause. By the code, a node that led nothing reported no lag, so the first owner looked slower than its peers. Such nodes now report their lag, with a test that failed before.

The interval between a shard's checkpoints was also halved, to shorten the replay. Its gain was not measured alone.
