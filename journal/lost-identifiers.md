# Identifiers after a loss

## Problem

A forced recovery or a restore rewound every counter. A new participant got the id of a lost one, and its token the id of the lost token. A
gateway that had been paused kept the lost settings, because their version was not lower, so the lost token acted for the new participant.
`ForcedRecoveryTest` reproduces that. Refund totals are keyed by sequence, so a new transfer also inherited the refunds of a lost one.

## Options

These were compared by counterexample.

| Option | Why not, or why |
|---|---|
| The generation as a field of every id | Every history record grows, in clusters that never lose anything. |
| A fixed jump | The jump can be lost too. Two restores of one backup would issue the same ids. |
| Random ids | Token ids have 31 bits in the released client. 10,000 lost and 10,000 new ids collide with a probability of 5%. |
| A jump derived from the generation, which is a time (chosen) | It costs nothing until the first generation. A sequence then takes 8 bytes as a varint. |

| Counter | Treatment |
|---|---|
| Transfer sequence, version of the refund totals, round of a quota recall | At least 512 times the generation |
| Settings version, and so participant, token and quota ids | 16 for each second of log time, and never ahead of that |
| Quota allowances | Discarded by the shard, and recalled by the control shard |
| Cluster map version | Follows the settings version from the next change on, which a forced recovery makes itself. Its checksum was [not enough](bugs/F244-absent-node-reverts-cluster-map.md) |
| Epochs, channel sequences, cut numbers, event cursors | Already jump, are reconciled or carry a checksum |
| Entry sequences and entry cursors | Unchanged, because an account's entries have no gaps |

## What was not obvious

- The settings version cannot jump when the generation starts. The control shard first adopts lost changes from other shards' copies, and
  recognizes them by their higher version. It jumps when its last channel resumes, or, in a restored cluster, before the first change.
- A backup of level 1 or 2 starts its generation before level 3 is active, so the activation makes up for the jump.
- Participant ids were an index into a bit set, and were shifted left by 8 bits in an int. Both assumed small ids.
- A reboot without one site starts a generation too. It cannot prove that it lost nothing, so it also jumps.

## Several lost generations

The first version added 2^18 for each generation and one for each second. Two lost generations then left a higher version than the survivor's,
and so did one that made more changes than seconds had passed. No distance fixes that, because the lost log can contain any number of jumps.
Versions now never run ahead of the clock, so the time of a recovery bounds all lost ones.

| Versions per second | 31-bit ids last | 10,000 changes right after a recovery take |
|---|---|---|
| 1 | 68 years | 2.8 hours |
| 16, wrapping around (chosen) | 4.2 years per cycle | 10 minutes |
| 512 | 48 days per cycle, which a stale cache might survive | 20 s |

A cluster that has never started a generation is not limited. The rule relies on the clock: it does not hold if log time was ahead in the lost entries,
so participant ids [also depend on the name](bugs/K10-lost-identifiers-with-wrong-clocks.md).

## Restore and the clock

`restore` compared its clock with the log time, which stays ahead for 20 days after clocks were one day ahead. It now takes the earlier of
that and the time in the manifest, and counts retention from the later of its clock and the log time.
