# Feature levels and upgrades

## The problem

In the first release every version check demanded equality, enum order was the storage format, and nothing recorded which rules a log
entry was written under. One new request at an upgraded node would have halted every old replica of its shard, again at each restart.
The replica runtime now logs `ActivateFeatureLevel` ([replica-runtime.md](replica-runtime.md)). This entry covers who decides the level,
and what a node does when it lacks it.

## Where the initial level comes from

| Option | Result |
|---|---|
| The binary's highest level | Rejected. The first upgraded owner would activate it and halt its old followers. As a mutation, it fails simulator seed 1. |
| The data directory | Rejected. A node with an empty disk has none, yet can become an owner. |
| A finalization that `init` submits | Rejected. `init` runs before any node does, and the first writes would run at a lower level. |
| `initial_feature_level` in the configuration, 2 if absent | Chosen. It is part of `fixed-settings` and of the peers' fingerprint, so an edit cannot bypass finalization. |

## A node that lacks the level

The first design only checked checkpoints and log entries. That is safe, but the node replays its WAL, joins its groups and halts on a
worker thread, and systemd repeats that every 2 s. With an empty disk it would also download a snapshot each time.

Now each node stores the highest level that it has heard of, and checks it before the WAL. A node whose disk is lost asks its peers first,
through the description that they send when they accept a connection. It waits at most 2 s, because a whole cluster of empty disks must
still start; a peer that answers later stops it through the same file. Only a lost disk waits, so an ordinary restart costs nothing.
The exit status is 78, which the unit does not restart.

Refusing such a peer in the handshake was the alternative. The node would have stayed up and unready without a reason of its own to stop.

## Finalization

The answering node checks the ranges of all nodes of its cluster map, and then writes the level to the settings, which reach every shard
through the channels. The check and the write are not atomic. A node that is rolled back or added between them refuses to run, which
costs one replica until it is upgraded, and no answer. A lock against that would have had to survive the operator's command.

`GET /v1/status` omits the control shard, so the route asks the replicas of every shard instead. One replica at the level is proof, because
replicas apply only committed entries.

If a forced recovery loses the finalization while some shard keeps it, the control shard adopts that shard's settings, and all activate the level again
(`LostFinalizationScenarioTest`). If every shard loses it, `feature-level` files can keep the level. Every node supports it by then, and repeating the command completes it.

## Operations of a later level

An unknown operation code halted a node of 0.2.0, even for a read. `OperationSpec` now names a level, and the replica that executes a call
checks it. A check in each route could be forgotten, and one at apply would come after older replicas had failed to decode the entry.
The level that every owner activates first counts as active, or the first requests after a start would get 409. A log entry with an
unknown code still stops a node, because skipping it would make the replicas differ.

## The simulator

A third of the seeds upgrade to a level 3 that has no rules of its own. Seeds 1 to 1,500 passed, with 4,216 node upgrades and 1,000
rollbacks. This tests the activation and the state hashes around it, not a future level's rules. The simulator does not start from level 1
data: its checker needs every request since the empty ledger. `ReplayTest` and `Level1UpgradeTest` cover that data instead.

## Golden bytes

Hand-written samples would miss a new field, and seeded random ones change whenever a type is added. Each sample value is therefore a hash
of its component's name. Swapping two fields in both the encoder and the decoder, which a round trip cannot see, changes the bytes. The first
generated samples failed to decode twice: a log slice needs increasing terms, and a participant's key must be its name.

## A real upgrade from level 1

Five processes of the level 1 release on one busy machine, 20 shards, 100,000 accounts per `bench` run and 50 open holds. One run each.

| Procedure | Result |
|---|---|
| All nodes together, under 1,500 transfers/s from the old `bench` | The stop took 5.6 s, and all nodes had caught up 4.3 s after their start. All 30,000 transfers completed, the slowest in 9.1 s, with 0 violations. |
| One node at a time, with a transfer at every node after each step | With 1 or 2 new nodes the old ones served, and with 3 or 4 the new ones. The others answered 503, and both kinds logged the protocol versions. The payer was debited for exactly the 18 transfers that got 200. |

After both, all 50 holds could be accepted and the deep audit had no difference. The old release then refused the data directory and the new
backup with its own format message, and still restored its own backup.
