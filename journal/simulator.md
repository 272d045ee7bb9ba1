# The whole-cluster simulator

## Problem

Consensus, storage and the state machine each have their own tests, but the promises depend on how they interact, and
the shard module that joins them had no test. A run against real processes takes minutes and cannot be replayed.

## Decisions

- **Run the production storage code on a simulated file system.** A fake `ShardStore` would hide the contract between
  checkpoints, the WAL and the witness. Bug 5 below is in such a contract.
- **Check responses against the final ledger, not against a model.** Each account's entries are already a total order,
  so every read can be located in it without a linearizability search. The entries are checked separately against the
  transfers and the requests.
- **Enable a random subset of faults and requests per seed.** With every fault enabled there would seldom be a majority.
- **Check liveness with three sites while the other two keep their faults.** Bugs 1 and 3 appeared in that phase.
- **Crash inside file operations.** A storage task writes and syncs within one event, so a crash between events would
  never tear a WAL write.

3,000 seeds took 7 min 22 s of CPU, or 0.15 s per seed, on a shared 32-core EPYC virtual machine. A seed averages 22
simulated seconds, 116,000 events, 25 faults and 760 requests.

## Bugs found

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | A transfer got no response although three sites were connected (about 12 of 3,000 seeds). | Any inbound frame counted as the answer to a ping. Behind a one-way partition the peer's own pings kept it responsive. | Only a pong counts. |
| 2 | A healed cluster stayed in recovery (1 of 3,000). | A wiped node reported the end of its recovery before that was synced, and lost power 1 ms later. It counted as lost again, and two further wipes made three. | The status changes after the sync. |
| 3 | Audits got `no_quorum` for 30 s (10 of 4,000). | A replica that could not pass its read barrier held the read for 5 s, which used up the 4 s failover timeout. | The timeout applies only after every replica was tried. |
| 4 | None; found by reading while looking for bug 3, and wrongly taken for its cause. | The retry timer of cuts assumed a positive monotonic clock. | Its initial value is `Long.MIN_VALUE`. |
| 5 | A retry, history read or deep audit was never answered (7 of 6,000, once replica moves were added). | The store of a removed replica drops its callbacks. | `AnswerResolver` fails them over. |
| 6 | No result within 30 s although three sites were connected. | A replica with a majority but no link to the owner kept serving, and held each call for 8 s. | It stops serving when the owner stays unreachable. |
| 7 | Log time was 263 ms ahead of the true time, so a hold could expire early (1 of 30,000). | A peer's clock sample added half of a round trip that had been delayed in one direction only. Such samples and one wrong clock moved the median. | The correction is at most 100 ms. |

The seeds of bug 3 began to pass after an unrelated routing fix, which made the failover rare. Reverting that fix in a
copy showed that the cause was still there, and a scripted scenario then reproduced it.

`ClusterClockTest` fails without the fix of bug 7. The test written for bug 4 passed without its fix: a cut's first proposal sets the
timer before the timer matters, so the initial value had no effect. It stays as the scripted test of a lost cut proposal, and fails if the retry
assumes a positive clock.

Four kinds of failure were errors in the checks:

- The final ledger was read while a write that had got `outcome_unknown` was still in a delayed frame (2 of 12,000).
  The check now waits for delayed frames.
- It was read with local reads, which a replica that had just moved answered from an older state (2 of 6,000). It now
  uses confirmed reads.
- The first version of `SYNCED_BEFORE_COMMIT` did not count the sync of WAL replay after a crash.
- A bit that flips between the verification and the loading of a checkpoint stops the node, and its next start discards
  the file (3 of 30,000). The simulator took that stop for a failure. It now restarts the node if it flipped a
  checkpoint bit during that process's life, and requires the usual recovery.

## Mutations

Each mechanism was removed alone in a copy of the sources, and seeds 1 to 200 were run. Replica moves were not yet
among the faults.

| Removed | Failing seeds | First failing check |
|---|---|---|
| Epoch check | 42 | `EPOCH_FENCING` |
| Channel deduplication | 197 | The state machine's own check that a credit reply matches a crediting saga |
| WAL fsync | 131 | `DISK_VERDICT`: a power loss damaged the WAL |
| Waiting for the fsync before an acknowledgement | 1 | `P1_DURABILITY` |
| Read barrier | 195 | `P6_CONFIRMED_READ` |
| Recovery rule | 20 | `LIVENESS` 10, `ONE_ENTRY_PER_INDEX` 8, a conflict below the commit index 1, `DISK_VERDICT` 1 |
| Key lookup in the history | 193 | `P8_IDEMPOTENCY` |
| Voters honoring the lease | 36 | `P7_LEASE` |
| Lease check before an approval call | 27 | `P7_LEASE` |
| Cut number in channel messages | 70 | `P5_CONSERVATION` |
| Deadline check of decisions | 60 | `P4_HOLD_DEADLINE` |

One seed in 200 is too few for the fixed seeds of the test suite: an early acknowledgement loses data only if the power
fails within the few milliseconds before the fsync. `SYNCED_BEFORE_COMMIT` therefore checks each commit against the
syncs that storage has reported. With it, that mutation fails 40 of 40 seeds.

## Snapshots that never catch up

Seeds 1002992 and 1054879 of 100,000 failed on `aa40e99`: a healed replica installed a snapshot every 1.3 s and never served. By the
time one was installed, the leader had dropped the entries after it. Installing a worker's snapshots one after another made this more
likely, and a real shard at 300,000 transfers/s had shown the same symptom. The leader now keeps the entries that a connected follower needs,
up to eight replication windows. A scripted test installs nine snapshots without that and one with it, and all 100,000 seeds pass. The
run at 300,000 transfers/s on one shard was not repeated.

## 100,000 seeds after the saga engine

On `432dc4c`, 2 of the seeds from 2,000,000 failed, and 1 of 2,000 on `d21c8d8`.

| Seed | Cause | Change |
|---|---|---|
| 2023843 | A payee that had seen its credit got 404 for a verdict until the transfer settled. | The verdict waits for the payee, as reads and accepts do. |
| 2068516 | The check was wrong. A rolled-back disk held an entry whose WAL position a later process had reused, so its sync at startup was not counted. | The check remembers every unsynced payload of a position. |
| 1030320 | The check was wrong. A write that had been answered with `outcome_unknown` took effect between the final reads of two sites. | The final reads start 9 s after the last such answer. |

With those changes, the seeds 2,000,000 to 2,099,999 passed on `1ceaefe`. `verify` passed the seeds 1 to 20 on it.
