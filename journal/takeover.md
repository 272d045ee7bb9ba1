# The takeover storm and the return of a site

## First runs

Single runs at 72,000/s, with about 309,000 sagas on the lost site.

| Build | Accounts | Other work | Finished, s | Misses | At the site's return |
|---|---|---|---|---|---|
| First full run | 40 M | Yes | 6.25 | 51,894 | Requests queued behind the replay |
| Small catch-up window, endpoint timers grouped by millisecond, no speculative compilation | 1 M | No | 3.36 | 0 | Ready 9 s too early; p99 up to 1.8 s |
| Ready only after the replay; speculative compilation on again | 40 M | Yes | 5.41 | 3,859 | p99 about 780 ms |
| Prefetch for decisions, 4 s burst tolerance, no speculative compilation | 40 M | Yes | 4.53 | 495 | The pause itself counted as overload |
| A pause starts a new burst; speculative compilation on again | 40 M | No | 4.88 | 0 | p99 up to 733 ms |

"No speculative compilation" is `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`. Both runs with it were faster, but neither
isolates it, and its cost at the highest rate is unknown, so it is off.

Resumption, one run each with 40 M accounts on a quiet host:

| `MAX_RESUMED_CALLS_PER_POST` | Finished, s | Slowest plain transfer, s | Slowest acknowledgement, s | Misses |
|---|---|---|---|---|
| 256, the default: 1 s per shard | 4.88 | 2.33 | 2.41 | 0 |
| 4,096, nearly unpaced: 70 ms per shard | 3.48 | 2.57 | 3.13 | 0 |

The unpaced run met the 4 s target, but a new transfer waited more than 3 s for its acknowledgement. One pair cannot separate the
difference from noise, so the default stays until values between the two have been compared in alternating runs.

## Why the takeover was slow

The runs below are single runs on 32-core virtual machines that ran nothing else. Those marked ‡ lost CPU to their host (steal).

Per-thread CPU samples showed the cause. For 3 s after the fault the JIT compilers took 10 to 13 cores, and the workers 6. The
takeover enters branches that compiled code had omitted, so 12 JVMs discard and recompile their hot methods at once.

| Change, with 4 M accounts | Finished, s | Compiler cores, worst second | Cost |
|---|---|---|---|
| None | 4.96 | 12.5 | |
| Small approval posts every 50 ms (kept below) | 5.11 | 12.9 | Up to 40 ms per approval; saves 1.4 cores |
| No speculative compilation | 3.12 | 6.1 | 11% of worker CPU at 280,000/s |
| Compiler threads at nice 19 ‡ | 3.82 | 8.9 | That run had a 434 ms safepoint |
| Trap limits of 1 ‡ | 4.28 | 10.5 | |
| `-XX:-C1ProfileBranches` | 4.60 | 11.6 | |
| `-XX:FreqInlineSize=70 -XX:InlineSmallCode=700` ‡ | 3.41 | 5.0 | 8% of worker CPU at 300,000/s |

The last four rows also have the shared resumption budget. The chosen limits are 120 and 700, which cost 2.5% of worker CPU and 6%
of API CPU. With 40 M accounts, 70 finished in 2.80 s and 120 in 3.49 s.

## Paced against unpaced resumption

The first comparison misread its constant: the budget was per participant, so 256 per post already allowed 179,000 sagas/s per
worker. The participants now share 640 per 10 ms. Unpaced is 28,672. With 40 M accounts, in the order of the runs:

| Resumption | Finished, s | Slowest plain transfer, s | Slowest acknowledgement, s | Misses |
|---|---|---|---|---|
| Paced, at 8f57628 | 3.49 | 1.89 | 2.08 | 0 |
| Unpaced | 3.02 | 1.77 | 2.74 | 0 |
| Paced, at f07512c ‡ | 13.29 | 3.67 | 12.39 | 2,995 |
| Unpaced ‡ | 4.09 | 2.20 | 3.13 | 0 |

The second pair lost 4 to 5 cores on average, and had a p99 of 620 to 1,360 ms before the fault.

A later run on `5651812` stopped the same site six times, 62 s apart, and alternated the setting. It had 40 M accounts, 308,000 sagas per takeover and no miss.

| Resumption | Finished, s | Slowest plain transfer, s | Highest p99 of a second, s |
|---|---|---|---|
| Paced | 3.63, 2.36, 2.44 | 1.83, 1.74, 1.75 | 1.60, 1.51, 1.46 |
| Unpaced | 2.23, 2.03, 2.24 | 1.87, 1.79, 1.72 | 1.64, 1.63, 1.54 |

The first takeover ran cold code, which costs more than either setting. After it, pacing finishes 0.2 to 0.3 s later and lowers the p99 of new traffic by about 0.1 s. It stays.

## The return and the rebuild of a site

The figure is the highest p99 of a second, from the return until the shards are back. A rebuild has 40 M accounts.

| Change, cumulative | Return, ms | Rebuild, ms |
|---|---|---|
| Each node requests a shard every 700 ms | 758; 588 to 676 in the hand-overs (4 M) | |
| The site's nodes take turns, one shard per second | 621; up to 556 in the hand-overs (4 M) | 709 |
| No hand-over until the whole site serves; this row alone has no speculative compilation | 570 (40 M) | 606 ‡ |
| A worker installs snapshots one after another; this row alone has `-XX:-C1ProfileBranches` | 714 (4 M) | 575; up to 471 during the installations |
| Inlining limit of 70, and catch-up at 12 MB/s above the live rate (not separated) | 539 (40 M) | 449 |
| Inlining limit of 120, at 8f57628 | 530 (40 M) | 507 |

Downloading at 64 MiB/s instead of 150, with compilers at nice 19, doubled the rebuild's time and reached 1,134 ms ‡.

Forwarding writes to the successor before it owns the shard was not built. By calculation it saves up to 75 ms for a third of the
delayed transfers, and the seconds with a hand-over now have a p99 of at most 458 ms. The worst second is the first after the return.

That second still reached 745 and 989 ms in later runs. It coincided with the node becoming ready, and thread samples showed its API thread running or runnable
for the whole of the next 600 ms. Each row is one run that rebuilds s2 and then s4.

| Change, cumulative | p99 of the second in which traffic returns, ms |
|---|---|
| None | 757, 410 |
| Readiness waits until the site has caught up. This was the first guess, and its gain is not established. | 652, 580 |
| The JSON code is warmed up at the start (4 M accounts) | 506, 557 |
| A batch passes through a whole gateway without a socket (`1423300`) | 424, 440 |

## The miss on separate machines

On 5 x 3 machines `393ba9b` needed 1.64 to 1.73 s to own all shards, but the signals to the three machines of the site were up to a second apart.
With each machine stopping its node at one clock time, `61bcad8` needed 1.14 to 1.21 s by the generators' polls, and 1.02 s by the nodes' logs.

## An unexplained slow refusal

In `zombie`, the cut-off site refused after 830 and 636 ms on earlier builds, and after 1,293 ms (no steal) and 2,084 ms (steal 2.6) on `61bcad8`. The target
is 1 s. No run applied a stale step. The builds were not run alternately, so a regression is not ruled out.

`RefusalProbe` counts a 503 that takes more than 100 ms as no refusal, and it shares an event loop with a generator that the takeover loads. In the second run a
separate client got only 503 for requests from 0.83 to 1.7 s, within 40 ms from 0.98 s. Its later results were not kept, so it does not cover the probe that set the
figure. The next step is to record the status and latency of every probe.

## What remains after the ahead-of-time cache

The simulator gives the time that the protocol alone needs: 5 x 1 nodes, 20 shards, `wan` delays and three seeds. The measured figures are
from 5 x 1 nodes with 20 shards and 4 M accounts on 16 cores, with the cache. `storm` ran twice at 24,000/s, with 103,000 sagas on s2.
Neither the full cluster nor separate machines were measured.

| From the fault, ms | Simulated | Measured | What sets it |
|---|---|---|---|
| All shards owned | 770 to 810 | 829, 781 | The last frame's delay, 500 ms of lease, and two round trips of up to 120 ms |
| Inherited sagas finished | | 1,726, 1,779 | Ownership, 400 ms of paced calls, and three commits |
| Slowest transfer | 1,150 to 1,280, at the surviving sites | 1,561, 1,586 | Probably the generator's 1 s timeout at the paused site, plus an ordinary transfer |
| A cut-off site refuses | 500 to 600 | 591; 707 on 5 x 3 nodes at 3,000/s without the cache | 500 ms without frames |

No timeout was changed. Sending the vote request before the lease ends would save up to 60 ms by calculation, but would depose an owner that
was silent for only 440 ms.

## A total power loss with one site away

In the simulator, transfers finish 12.1 s after the restart: the 10 s wait for the absent site, 0.7 s of recovery, up to 0.8 s of elections
and 0.6 s for the channels and the transfer. A replica used to apply its log tail only after the election. It now applies up to its recorded commit
point as soon as the wait begins. The gain of that change alone was not measured.

The first version applied those entries at every start. `GenerationTest` showed that a replica which had been away then delivered abandoned
entries before a peer could fence it.

Two runs of `peak` at 20,000/s on the same 5 x 1 nodes, with warm page caches:

| Seconds after the restart | Without the cache | With it |
|---|---|---|
| Every shard has recovered | 14 | 15.6 |
| The last inherited saga ends | 18 | 19.0 |
| The requests that the generator queued meanwhile are done | 23 | 21 |

The wait was half of the time. A shorter one starts a new generation, with its reconciliation and its weaker proof, whenever the fifth site is that much
later than the others, and nodes differ most in how long they load their checkpoints. But a node dials its peers before that. So the wait is now 2 s for a site that
has not dialed, and still 10 s for one that has. Counting the wait from the start of the process was not built: it would leave no time at all for a fifth site on
machines that load for 10 s.

One run each of `peak` at 20,000/s with TLS, on 5 x 1 nodes with 13.3 M accounts, which gives each node the state and load of the full cluster. The host was shared with
builds, the page cache was warm, and there was no ahead-of-time cache. Neither run had a miss.

| Seconds after the restart | Always 10 s | 2 s for a site that has not dialed |
|---|---|---|
| All four nodes listen | 6 | 8 |
| The first transfers finish | 17 | 11 |
| The last interrupted transfer ends | 23 | 16 |

## The resumption budget and the 2 s target

A worker can inherit two shards of a storm, or 51,000 sagas, whose calls took 0.8 s at 640 per 10 ms. With 0.8 s for the election and 0.4 s for three commits, the pacing alone
reached the target. The budget is now 1,920, for a calculated floor of 1.5 s. **Its effect is not measured.** Before that change, a takeover of 327,000 sagas on 4-core machines had all owners after 0.95 s
and ended after 3.5 s. The nodes had idle cores and nearly all shards finished together, so an overloaded generator's endpoint probably set that time.

The slowest transfer has a floor of about 1.45 s: the generator's 1 s timeout at the paused site, and one transfer without that site.
