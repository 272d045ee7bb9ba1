# K4: The last acknowledged entries are truncated without a report

Admitted in [generations.md](../generations.md).

## How it showed

In the consensus tests, a leader acknowledged an entry and crashed at once. A forced recovery lost that entry. On its return the replica joined the new generation and
overwrote the last copy.

## Cause

A replica was fenced only for entries that it knew to be committed, and it records that every 200 ms. A follower may never learn it.

## Fix

After a forced recovery, every entry beyond the generation's base counts as committed. A returning replica must therefore know whether the generation was forced.
The first term now says so: it is rounded up to a multiple of 128, and a forced recovery adds 64.

| Option | Why not, or why |
|---|---|
| Sync the commit index before each response | It adds a sync to every write, and the surviving copy can be a follower's. |
| Fence for any abandoned tail | Every power loss under load leaves one. The fifth site would be rebuilt, with a critical alert, although nothing was lost. |
| A flag in the lineage | It changes a frame and a WAL record, which nodes of 0.3.0 read. |
| A flag in the term (chosen) | No format changes. |

## Cost and limits

After a forced recovery, a replica is also set aside for entries that nobody was told of. A generation that 0.3.0 started counts as forced in half of the cases, because that release
records nowhere whether it was. A restore is not affected: its term is that of the checkpoint, so no entry follows a jump and the lineage stays empty.

## Two machines that are rolled back

A generation that was not forced loses a write only if one site is absent and two machines were rolled back together with their disk witnesses. The returning replica then has a
tail without a commit record, and overwrote it without a report.

No rule can report exactly these writes. Take two runs in which A leads, appends an entry, sends it to B and C, and loses power before any reply arrives.

1. The frames are lost. B and C reboot.
2. B and C store the entry and get A's acknowledgement. Each then knows three copies, and applies the entry. Both return from snapshots that were taken before it arrived.

All five sites have the same bytes in both runs, and only the second has committed the entry. So B to E cannot avoid the loss unless they also wait for A in the first run, and the
guarantees promise that they resume there. For the same reason, A reports the entry in both runs or in neither.
A model acting as an independent reviewer checked this argument against the code.

It now does so in both. Before a replica joins a generation that lacks its tail, it writes those entries to an `abandoned-tail-` file, and logs their times. `sagaledger_abandoned_tails` raises
a warning until the operator, who knows whether machines were restored, deletes the file. The replica is not rebuilt, and accepts no entry of the generation until the file is durable.

The cost is that warning after most power losses under load from which one site returns late, and one file sync per shard before that site catches up. The write is still missing from the ledger, as the guarantees state.

## Tests

In `GenerationTest`: `fencesReplicaThatCrashedDirectlyAfterALostCommit`, `keepsTheLastCommitThatTwoRollbacksLost` and `overwritesNoTailBeforeItsCopyIsDurable`.
`FencedReplicaScenarioTest.savesTheTailThatARecoveryAfterRebootsLacksAndKeepsTheReplica` checks the file.
