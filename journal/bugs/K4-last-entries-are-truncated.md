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

## What remains

A generation that was not forced loses a write only if two machines were rolled back together with their disk witnesses. The last 200 ms then go unreported. The returning
replica has a tail without a commit record, exactly as after a power loss that lost nothing, so only the first two options above could report it.

## Test

`GenerationTest.fencesReplicaThatCrashedDirectlyAfterALostCommit`. For what remains, `fencesReplicaThatCrashedDirectlyAfterACommitThatTwoRollbacksLost` is expected to fail.
