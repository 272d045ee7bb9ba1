# Long cycles on lossy links, and the restart of a whole cluster

## Problem

On 4-core machines with CPU steal and 0.1% loss, [an overload changed about 100 owners](soak.md), and sagas ended 35 to 86 s after a total power loss.
The guess was that replay and compilation left no CPU time for heartbeats.

## Causes

Samples of each thread and of the kernel's counters refuted the guess. While nodes lost their majority, their machines had 0.8 to 1.5 idle cores. Four of them
dropped 5,600 to 62,000 datagrams because the socket's buffer was full, and those were the nodes that lost their majority most often.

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
| In an overload, the slowest machine counted as [starved](starved-node.md), because admission keeps the median peer current | The rule is suspended while most nodes are busy and the load is limited or has just risen |

## Options that were not built

| Option | Why not |
|---|---|
| A thread and a socket for heartbeats alone | After the changes, the longest silence on any link in an overload was below 400 ms. A thread that works while consensus hangs would also hide that fault. |
| Timeouts that grow with the observed delay | The same measurement. They would lengthen a takeover under load. |
| More frequent checkpoints | They would shorten the replay, which is now the largest part, but the bytes written per transfer already miss their target. |

## Runs

