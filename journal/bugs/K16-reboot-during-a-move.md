# K16: A reboot during a move blocks the shard while one site is away

Admitted in [rereplication.md](../rereplication.md). It is open. `RereplicationScenarioTest` has an expected failure for each of its two cases.

## The source stays down

One site is absent, the moving site has an empty replica, and a third has rebooted. An entry can have been on exactly those three, and the reboot can have been a restored machine snapshot.
This is the case of [K19](K19-reboots-without-two-sites.md), and no safe fix exists for the same reason. Starting the source ends it, because the move is then reverted.

Test: `resumesAfterRebootDuringRereplicationWhileTheSourceStaysDown`.

## The destination restarts

The destination has announced an incarnation, and after its restart no longer knows that it never voted under it. It cannot void the incarnation, so the returning source counts as a lost disk.

| Option | Why not |
|---|---|
| Infer it from a lost disk state with an own incarnation | A replica that voted and then lost its disk learns its incarnation from the peers, and looks the same. Voiding that loses acknowledged entries. |
| Store the previous incarnation with the announcement | It is safe after a process restart only, not after a reboot. It adds a WAL field, and consensus does not know the feature level. It was not built. |

Test: `resumesAfterRebootDuringRereplicationAndARestartOfTheDestination`.

## Way out

Start the absent site's node, with an empty disk if its own is gone; see [the runbook](../../docs/runbook.md#a-recovery-is-blocked). Nothing is lost. A `witness_directory` on a disk prevents both cases.
