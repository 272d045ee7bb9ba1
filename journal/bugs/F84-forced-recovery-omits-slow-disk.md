# F84: A forced recovery discards the writes of a survivor with a slow disk

Found by a model acting as an independent tester. 0.3.0 has the bug.

## How it showed

Three disks were lost and a fourth site was stale. The fifth had every write, and its syncs succeeded after 3 s. `cluster force-recovery` finished without that site, set its
replicas aside, and lost all 20 acknowledged transfers.

## Cause

`Recovery.isReplyExpected` omitted a connected peer that reported `disk_stalled`, which takes 2 s without a sync. That is safe if the replies form a probable quorum, but a forced
recovery has none.

## Fix

Only a probable quorum omits a stalled peer, so [F17](F17-hung-disk-blocks-recovery.md) stays fixed. A forced recovery waits for the peer without a timeout, because no timeout tells a slow disk from a hung one.

## Cost

A disk that hangs for good blocks a forced recovery until the operator stops its node and repeats the command, as the runbook says. A recovering node of 0.3.0 still omits the peer.

## Second attempt

A model acting as an independent tester showed the same loss with a survivor on links of 0.5 Mbit/s: 13,684 of 20,000 transfers. Such a site often counts as disconnected, above all while its log is copied, and the recovery
then finished without it. `ForcedRecovery` now omits only a site from which no frame at all has arrived for 5 s, and none since the command. A site that can send but not receive therefore blocks the recovery until it is stopped.
A node that is still loading its data sends no frame, and is awaited while it has a session to its peers.

## Tests

In `GenerationTest`: `keepsTheEntriesOfASurvivorThatIsBrieflySilentAtAForcedRecovery`, `keepsTheEntriesOfASurvivorThatLoadsItsCheckpointsDuringAForcedRecovery`,
`keepsTheEntriesOfASurvivorWhoseDiskStallsDuringAForcedRecovery` and `finishesAForcedRecoveryOnceTheNodeWithTheHungDiskIsStopped`.
