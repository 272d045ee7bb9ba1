# F245: A lost cluster map prevails if the lost generation's clocks were ahead

Found by a model from reading the code while it fixed [F244](F244-absent-node-reverts-cluster-map.md), and not run on real processes.

## How it shows

A majority of clocks is ahead, a recovery without all sites starts a generation, and the map changes. A forced recovery loses all of that, and starts at right clocks before the false time has come.
When a node returns with the lost map, it reverts the changes since the forced recovery.

## Cause

Map versions follow the settings version, which exceeds the lost ones only if log time does. The operators' tokens that nodes exchange are ordered by the same version.

## Why it is open

The survivors know nothing of the lost generation, so no jump is certain to exceed it. A map would have to name its lineage, which 0.3.0 cannot decode.
Preferring the committed map to a higher version would discard the reverts that spread by gossip alone, and a survivor's copy of a lost map.

## Test

`ClusterMapTest.prefersACommittedMapToOneOfALostGenerationWhoseClocksWereAhead` is expected to fail. The simulator's checks of log time and of the order of generations reject this scenario, so the test compares the two maps directly.

## Since 0.5.0

Ended by [the recovery id](../recovery-identity.md). Each recovery id has its own maps. The test became `LostClusterMapScenarioTest.keepsALaterChangeIfTheLostGenerationsClocksWereAhead`, which runs the scenario instead of comparing two maps.
