# K19: A reboot blocks a shard while two sites are away

Admitted in [the guarantees](../../docs/guarantees.md#lost-disks-and-reboots). It is open, and has no safe fix with the default witnesses.

## How it showed

With two sites down, one reboot or three leave a majority of the sites running, and no shard resumes. `GenerationTest.resumesAfterThreeSitesReboot` and
`resumesAfterOneRebootWhileTwoSitesAreAway` are expected to fail.

## Why no fix is safe

Take two runs in which A and B are away.

1. C reboots, and has everything that it acknowledged.
2. A, B and C committed a write that D and E lack. C then returns from an earlier snapshot of its machine, with its disk witness.

C, D and E can have the same bytes in both runs, because a reboot erases the witness in `/dev/shm` and the snapshot contains the other. A rule that resumes in the first run therefore resumes in the
second, and loses an acknowledged write. A restored copy of the data directory alone does the same if it is less than a second old, because the disk witness is synced once a second.
`GenerationTest.waitsAfterARebootThatHidesTheLossOfAnEntryWhileTwoSitesAreAway` is the second run.

Only state that survives a reboot and no rollback separates the two, and the node cannot create that on one machine.
A model acting as an independent reviewer checked this argument against the code.

## Way out

- Start one absent node with its disk, or both with empty ones; see [the runbook](../../docs/runbook.md#a-recovery-is-blocked).
- An operator who knows that no machine was restored can run `cluster force-recovery`, which then loses nothing.
- A `witness_directory` on a disk that is never restored prevents the wait, for one more sync per commit.
