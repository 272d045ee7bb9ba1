# K16: A reboot during a move blocks the shard while one site is away

Admitted in [rereplication.md](../rereplication.md). From feature level 4 it is fixed if the source runs. While the source stays down it is open, and has no safe fix.

## The destination restarts or reboots

The destination had announced an incarnation, and after its restart no longer knew that it never voted under it. It could not void the incarnation, so the returning source counted as a lost disk.
Inferring that from its state fails: a replica that voted and then lost its disk learns its incarnation from the peers, and looks the same.

It now syncs an `Announcement` with the previous incarnation before it announces its own, and the record that ends the recovery removes it.

| The destination starts as | The source continues as |
|---|---|
| Intact | Intact, or unverified if the destination has announced more than once |
| Unverified | Unverified, because a rollback of the destination's machine can hide its votes. The site counts as one rebooted host. |
| Unwitnessed or lost | Lost, if an incarnation was announced |

No quorum rule changed. The announcement follows the hard states in their WAL record, so it is stored only from level 4; below that, a restart of the destination blocks as before. The recovery of a lost disk takes one more sync.

## A total power loss during a move

This blocked the shard at any stage of the move, and was found while testing the case above. After a recovery without all sites, the control shard changes no settings until every shard serves. The revert of the move is such a
change, so each waited for the other. A revert that has not committed after 2 s now spreads by gossip, as that of the control shard's own move did. A change of the map that commits at the same moment can lose against it.

## The source stays down

Take two runs in which site A is away, the source S of site B is down, its destination is empty, and C, D and E run.

1. C reboots, and has everything that it acknowledged.
2. S, A and C were cut off from the others, and committed a write before any of them had applied the new map. C then returns from an earlier snapshot of its machine, with its disk witness.

The destination, C, D and E can have the same bytes in both runs. A rule that resumes in the first therefore resumes in the second, and one rolled-back machine loses an acknowledged write,
which the guarantees exclude. This is the argument of [K19](K19-reboots-without-two-sites.md), with S as the second absent site.
A model acting as an independent reviewer checked this argument against the code.

Start the source, or the absent site's node, with an empty disk if its own is gone; see [the runbook](../../docs/runbook.md#a-recovery-is-blocked). Nothing is lost. A `witness_directory` on a disk prevents the wait.

## Tests

- Fixed: `RereplicationScenarioTest.resumesAfterRebootDuringRereplicationAndARestartOfTheDestination` and `UnfinishedMoveScenarioTest.resumesAfterTotalPowerLossWithOneSiteAway`.
  `RecoveryTest.voidsNoIncarnationThatARolledBackReplacementHasUsed` checks that the fix is safe.
- Open: `resumesAfterRebootDuringRereplicationWhileTheSourceStaysDown` is the first run, and is expected to fail. `RecoveryTest.waitsAfterARebootThatHidesTheLossOfAnEntryDuringAMove` is the second.
  `resumesAfterARestartOfTheDestinationBelowLevel4` is expected to fail too.
