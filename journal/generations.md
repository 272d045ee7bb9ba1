# Generations: recovering without every site

Since 0.5.0 a forced recovery also has [an identity](recovery-identity.md), and absent nodes do not return with their data.

## Problem

`force-recovery` let three sites continue with a shorter log in the next ordinary term. The absent sites had used the same terms for other
entries, so Raft's consistency check saw two equal logs. In `ForcedRecoveryTest` a confirmed read gave 100 at s1 and 7 at s3. The only
defence was a sentence in the runbook.

A second problem has the same shape. After a total power loss, four sites waited for the fifth, because a reboot erases the witness in
`/dev/shm` and a rebooted disk could be an old copy.

## Options

These were compared by counterexample, not by measurement.

| Option | Why not, or why |
|---|---|
| A generation number per node, and every older node wipes itself | The rule for reboots needs a fence too. After an ordinary power loss the fifth site would copy its whole history although nothing was lost. Four nodes also reach their timeout together, and need agreement on one number. |
| The generation in the high bits of the term | Two forced recoveries that do not know of each other choose the same number. |
| Only a jump of the term | Raft then prefers the new log, but a returning replica that needs a snapshot keeps its own history below its applied index, and diverges silently. |
| A jump to the Unix time in milliseconds, and a lineage (chosen) | An ordinary election decides which jump counts. The later of two independent recoveries wins. Verdicts of the abandoned epochs can never match a new one. The lineage tells a returning replica whether its data is a prefix. |

The design asked that every replica of an older generation be rebuilt. Only those that hold an abandoned entry are: any other has nothing
to set aside, and rebuilding it would remove a good copy just after a failure.

The price of the jump is that epochs grow from one byte to six in the records that store them.

## What was not obvious

- The commit index is volatile. A restarted replica could not tell an abandoned acknowledged write from the uncommitted tail that every
  power loss leaves, and would have truncated it without a report. Each node now records its commit points every 200 ms, and nothing waits
  for that. Entries from the last 200 ms before a crash are [kept in another way](bugs/K4-last-entries-are-truncated.md).
- A replica accepts a slice that ends below its checkpoint without comparing it. Before the first entry of a generation commits there is no
  lineage, so such a replica could have acknowledged that entry without having it. `GenerationTracker.checkSlice` covers that time.
- `absent + lost + min(1, unverified) <= 2` adds exactly one case to the two older rules: one absent site, no lost disk, and at least two
  rebooted hosts. A host with no disk witness at all counts as lost here, but not in the rule for five sites; otherwise a new cluster on
  separate machines could not start.
- The disk witness lags, so its batch may be released. Comparing positions alone accepts a copy from before an earlier wipe, because
  positions then restart. The check therefore needs a batch of the same process at or after the position.
- Forcing one node is not enough when the other reachable sites are lost too. The command now forces every blocked node by default.
