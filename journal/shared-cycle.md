# One cycle per node when cores are scarce

## Problem

At 60,000 transfers/s, most CPU time went to wakeups, and on 12 cores `e83cf72` finished only 7,000 to 12,000/s.

## Decision

Consensus runs on the event loop of the peer sockets. While a thread waits for a core for over a fifth of the time, by the kernel's scheduler
statistics, the interval grows, and one thread runs sockets, consensus and workers in order. It starts the WAL sync before the workers run.

Running the workers on the event loop's own thread was rejected, because a hung worker would stop the heartbeats. The loop is instead a lock that the
shared thread holds only around its socket and consensus steps, and the loop's own thread resumes when a cycle is 25 ms late.

The link proxy polls every 0.4 ms on fewer threads, which can only lengthen its delays.

## Measurements

`peak` at 60,000/s on 5 x 3 nodes with 4 M accounts, on a quiet host, one run of 15 s each. The cores include the generator and the proxy.

| Cores | Compiler | p50 / p99, ms | Cores used | Result |
|---|---|---|---|---|
| 12 | C1 only, as local clusters chose below one core per node | | | About 32,000/s in the warm-up; stopped after 120 s |
| 12 | C1 and C2 | 323 / 444 | 10.8 | No miss |
| 32 | C1 and C2 | 279 / 390 | 21.1 | No miss |

The cycle alone was therefore not enough. Local clusters now omit C2 only below half a core per node; that threshold was not measured, and neither
was C2 without the cycle.

On 5 x 1 nodes at 20,000/s and a busy host, context switches fell from 85,000 to 43,000/s, and the proxy's CPU from 82 to 40 us per transfer. The
two builds also differed in their engine, and the runs in their cores (32 and 20), so these figures do not isolate the change.
