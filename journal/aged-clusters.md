# Tests on an aged cluster

## Problem

F801 and F802 needed only a generation and an ordinary request. Every test of a feature ran on a new cluster, whose participant ids are 1, 2 and 3 and whose transfer ids have about 20 characters.

## Decision

| Test | State | Cost |
|---|---|---|
| `AgedClusterTest` | Five processes, 260 shards, two reboots with a site away, and banks that are added afterwards and pay from shards above 255 | 36 s on a busy host |
| `simulate --aged` | All sites reboot before the workload. `SimulationTest` runs eight seeds. | 37 s for these, on a busy host |
| `verify --aged` | The generation of `AgedClusterTest` before the clients start | Not in CI |

Ageing the cluster that the process tests share would have covered more, but 260 shards slow every test that restarts a node, and new clusters would have lost their coverage.
Ageing a share of the existing seeds would have changed their runs.

The simulator still has no ISO 20022 and no restore, and its aged runs have the usual few shards.

## A failure of the first version

Seeds 8, 10 and 14 of 60 marked window 1 as recovered without a forced recovery. The ageing cut the power as soon as the replicas served. In seed 14, that was before one shard had committed the
activation of its feature level. Its generation thus started at level 1, where only the term tells whether it may have been forced. The mark is a needless warning that takes a power loss in a cluster's
first moments, so it was left. The ageing now follows a settings write, which every shard confirms.

## Halted data as fixtures

Data on which 0.5.0 halts was started with the fixes; F802's and F832's files have the results. The first takes 8 MB as an archive, and the second 670 MB on disk, so neither is committed.
