# Ahead-of-time cache

## Problem

A new node compiles its hot code under its first load, and a first takeover enters branches that the compiled code omitted
([takeover](takeover.md)). Both gave seconds with a p99 above 550 ms. A prototype on 5 x 1 nodes, with a cache recorded on a node that
survived `storm`, cut a takeover's deoptimizations from 210 to 20 per node, and its duration from 2.97 and 2.67 s to 2.21 and 1.91 s.

## The cache alone compiles nothing early

JDK 25 stores profiles, not code. It compiles a trained method only after every class that the training's compilation looked at is
initialized, and only requests initialize most of them. The table counts this project's methods with C2 code on one node, 8 to 10 s after
the start of an idle 5 x 1 cluster. Each row is one run. After 10 s of `peak` there were 900 to 1,150.

| Options, cumulative | Methods |
|---|---|
| No cache | 108 |
| `-XX:AOTCache` | 172 |
| `-XX:+AOTCompileEagerly` | 171 |
| `-XX:+SkipTier2IfPossible`, and the node initializes the training's 4,400 classes before it starts | 765 |
| 1 ms between two classes, so that fewer methods are still in the C1 queue when they become eligible. Not kept: it adds 5 s to a start. | 900 |

The classes are initialized on the main thread before any other starts, in the training's order, because concurrent initialization can deadlock.

## What it gains by itself

One commit with and without the cache, alternately, on 32 cores that ran nothing else, with 5 x 3 nodes. The runs marked ‡ lost 3 to 8 cores to
their host. `peak` had 4 M accounts and no warm-up: 6 s at 60,000/s, 6 s idle, 6 s at 200,000/s and 12 s at 350,000/s. `storm` had 1 M accounts.

| | Without | With |
|---|---|---|
| New cluster at 60,000/s: highest p99 of a second, ms | 1,094; 743; 960 | 414; 460 ‡; 430 |
| Step to 200,000/s: the same | 629; 442; 511 | 435; 538 ‡; 470 |
| Cores of all C2 threads, first 4 s | 8.8; 8.5; 6.7 | 2.1; 2.2; 2.2 |
| The same, from 16 to 28 s | 1.1; 1.1; 1.4 | 0.4; 0.5; 0.5 |
| Nodes' us per transfer at 350,000/s | 64.5; 60.5; 67.0 | 64.5; 77.3 ‡, overloaded; 69.1 |
| Takeover of 310,000 sagas: finished, s | 2.38; 4.64 ‡ | 2.42; 2.75 |
| Its slowest plain transfer, s | 2.22; 3.48 ‡ | 1.77; 1.91 |
| Cores of all C2 threads, in the 4 s that contain it | 3.1; 4.5 ‡ | 1.3; 1.2 |

The cache removes the slow seconds of a start. It did not shorten the first takeover, unlike in the prototype, although it removed most of
the compilation; the remaining cause was not isolated. A cost of a few percent at a steady high rate is not ruled out.

Uneven traffic with the cache, on new 5 x 1 clusters with 1 M accounts and 16 cores, one run each:

| Traffic | Highest p99 of a second, ms |
|---|---|
| `peak` with `--payer-skew 1`, from idle to 67,000/s | 422 |
| `peak` in bursts of 100,000/s for 1 s in every 4 | 510 in the first, then 416 |
| `transfers` with `--payer-skew 2` at 67,000/s | 436 |

Young collections remain the largest pauses. The longest of each run took 80 to 130 ms, with or without the cache. On 5 x 1 nodes at 130,000/s
one copied about 60 MB, mostly requests in flight, in 40 ms of CPU, and took longer when its threads waited for cores.

A heap of 32 GB or more has no compressed pointers, and the JVM then rejects the cache. That is the default heap from 64 GB of memory, so the
training records a second node without them, and the launcher asks the JVM which one applies.

## When to train

| Option | Result |
|---|---|
| In every build | Training takes about 55 s on 32 idle cores and 140 s on four busy ones. A build takes 18 s. Not built. |
| At a node's first start, in the background | It would run ten nodes on a production host. Not built. |
| `train`, called by `bin/package` and by long runs of `bench` | Chosen. `dev up` and short runs use a cache but never wait for one. |

The JVM compares the jars' sizes and times. A node must never run the classes of another build, so the cache's name also has a checksum of
the jars' contents and of the JDK's release file.
