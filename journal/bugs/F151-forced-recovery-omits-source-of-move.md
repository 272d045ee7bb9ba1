# F151: A forced recovery omits the replica that the source of a move retains

Suspected from reading the code, and confirmed in the simulator.

## How it showed

A move had switched its voter when the other four sites lost their disks. The source ran and had the whole shard. The forced recovery continued from the empty destination, and every account of the shard was gone,
although a forced recovery may lose only what the lost disks alone held.

## Cause

Peers ask only a site's voter. A blocked move was reverted only if the source's disk would complete a quorum, which is never so when a recovery must be forced.

## Fix

The source gossips its last entry to the destination. A blocked destination also gives way if that entry is beyond its own and two peers have replied, so the site's voter is the node with the greater log.
The revert [needs no control shard](K16-reboot-during-a-move.md#a-total-power-loss-during-a-move). `force-recovery` first waits for it, and [refuses without it](F210-forced-recovery-overtakes-revert.md).

## Cost and limits

Such a move must be started again after the recovery. The source reports its last entry only from level 4. Below that, only an empty destination gives way, so one with a partial copy still hides the source. The command then refuses, but a direct request to a node's `force-recovery` route does not; `forcedRecoveryPrefersTheSourceToAPartialCopyBelowLevel4` is expected to fail. A source that does not run is omitted like any absent node.

## Tests

`UnfinishedMoveScenarioTest.forcedRecoveryKeepsWhatOnlyTheSourceHolds`, the `forcedRecoveryPrefersTheSource` tests beside it, and `NodeRemovalTest.forcesNoRecoveryBeforeABlockedMoveIsReverted`.

## Since 0.5.0

Ended by [the recovery id](../recovery-identity.md). The plan gives each site's vote to its participant with the greatest log, also if the destination is down. The gossip of retained logs and the command's wait for reverts are deleted. Test: `UnfinishedMoveScenarioTest.forcedRecoveryUsesTheSourceOfAMoveWhoseDestinationIsDown`.
