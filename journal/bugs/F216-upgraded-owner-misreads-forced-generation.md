# F216: In a mixed cluster, an upgraded owner expires a credited payment after a forced recovery

A model acting as an independent tester saw 2 and 14 credited payments end as `expired` in two runs of a mixed cluster. Those runs were not kept. A model acting as a developer then showed two causes on real processes. The bug is narrowed, and still open.

## How it showed

Five holds were accepted in the lost interval. The payees' shard was unavailable for 10 s after the forced recovery, which a node of 0.3.0 ran beside two upgraded ones. Three shards got an owner of 0.3.0, and two an upgraded one.

| Generation modulo 128 | Owners of 0.3.0 | Upgraded owners |
|---|---|---|
| 41 | 3 of 3 expired | 2 of 2 expired |
| 86 | 3 of 3 expired | 2 of 2 completed |

## Cause

An owner of 0.3.0 has [F23](F23-credited-transfer-is-compensated.md). An upgraded one read from the low bits of the generation whether it was forced, but 0.3.0 selects the wall time for every recovery, so half of its forced generations counted as unforced.
The first owner of such a generation waited for 4 s, and a later one not at all.

## Fix

An unforced recovery of this release selects a multiple of 128, and each election adds one. Below level 4, and at its activation, a generation now counts as unforced only within 7 of such a term, which leaves 1 in 16 of those that 0.3.0 starts.
Below level 4 every owner, and not only the first, also waits up to 4 s for an unreconciled peer. Nothing is stored differently.
In three more runs, with the remainders 14, 53 and 76, the upgraded owners completed all six holds, and those of 0.3.0 expired all nine.

Counting every generation below level 4 as forced is exact for upgraded owners, and was tried. An upgraded cluster then released no hold after an ordinary reboot while one shard was unavailable, which breaks P4 and undoes F23's second attempt
(`DeferredAbortScenarioTest.releasesHoldsAfterARebootAtLevel3WhileThePayeesShardIsUnreachable`). It would not end the bug either, because the node of 0.3.0 can become an owner.

## Cost

If a node of 0.3.0 starts a generation after an ordinary reboot, upgraded owners wait for an unavailable peer without a timeout in 15 of 16 cases instead of half. Until that peer returns, the shard can release its holds late and answer a freeze with 503.

## What remains

An owner of 0.3.0 still expires such payments. So does an upgraded one after 1 in 16 recoveries that 0.3.0 forces, if the payee's shard needs more than 4 s. That term can equal one of an unforced recovery, and the log has no other sign of who selected it.
The runbook therefore upgrades every node before a recovery is forced.

The share of 1 in 16 assumes random terms. A model acting as an independent tester got such a term on every shard when one upgraded node and two of 0.3.0 were forced, because each old node adds 20,000 to the upgraded one's term. It observed the terms, and no expired payment.

## Tests

In `ReconciliationGuardTest`, four cases of `blocksTimersWithoutATimeoutAfterAGenerationThatMayBeForced` and `blocksTimersUntilTheTimeoutInEveryEpochOfAnUnforcedGenerationBelowLevel4` failed before.
`blocksTimersAfterAForcedGenerationWhoseTermLooksUnforced` is expected to fail.

## Since 0.5.0

No cluster is mixed any more. What remains is an upgrade while a generation that 0.3.0 forced is still unreconciled: the activation then reads the term as above. The expected failure covers that case.
