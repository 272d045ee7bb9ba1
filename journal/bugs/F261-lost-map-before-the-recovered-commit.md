# F261: A lost map is adopted if it arrives before the recovered map is committed

Found by a model while it fixed [F260](F260-lost-map-removes-recovered-replicas.md), and shown in the simulator only.

## How it shows

An absent node returns with a lost map after a forced recovery has started its generation, but before the map is committed. The effects are those of F260.
That window lasts until the control shard accepts a write. If all forced nodes restart within it, it lasts until the next change of the map, which is why the runbook has the operator make one.

## Cause

A forced node remembers the pending commit only in memory, and gossip orders maps by version alone.

## Why it is open

To close the window, a map would have to name its generation, which 0.3.0 cannot decode. That was not attempted.

## Test

`LostClusterMapScenarioTest.rejectsTheLostMapIfTheForcedNodesRestartBeforeTheirCommit` is expected to fail.

## Since 0.5.0

Ended by [the recovery id](../recovery-identity.md). The plan contains the map, and is stored before any replica acts on it. `LostClusterMapScenarioTest.rejectsTheLostMapIfTheForcedNodesRestart` now passes.
