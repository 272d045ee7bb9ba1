# F700: Nodes crash when their cache was made on another processor

Found on [50 machines](../hundred-machines.md#the-target-size). It is fixed. 0.4.0's package has such a cache too.

The ahead-of-time cache was trained on a processor with AVX-512, and the machines had none. All nodes ran for four minutes, and then 13 died within a minute with SIGILL in an `AdapterBlob`. Three of them shared ten shards, which lost their quorum.

## Cause

JDK 25 stores the adapters between interpreted and compiled code in the cache, as machine code, and loads them without comparing processors. Each crash followed the start of the node's first concurrent marking,
so the instructions are probably on a rare path of the adapters, such as the barrier that is active only during marking. Nodes of one cluster reach that point together.

## Fix

Nodes run with `-XX:-AOTAdapterCaching -XX:-AOTStubCaching`, and generate their 889 adapters themselves. `DistributionIT` checks that a node loads no cached machine code.
