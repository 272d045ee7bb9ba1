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

## When to train

| Option | Result |
|---|---|
| In every build | Training takes 75 to 105 s on busy cores, and a build about 30. Not built. |
| At a node's first start, in the background | It would run ten nodes on a production host. Not built. |
| `train`, called by `bin/package` and by long runs of `bench` | Chosen. `dev up` and short runs use a cache but never wait for one. |

The JVM compares the jars' sizes and times. A node must never run the classes of another build, so the cache's name also has a checksum of
the jars' contents and of the JDK's release file.
