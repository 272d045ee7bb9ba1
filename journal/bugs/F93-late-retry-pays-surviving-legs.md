# F93: A late retry of a lost group pays its surviving legs again

Suspected from the code by a model acting as an independent tester, and then reproduced in the engine.

## How it showed

A forced recovery lost a group on its coordinator, and kept a leg on another shard. A retry a year later paid that leg again. The runbook invites a retry "at any later time" if another leg of the group is a missing debit.

## Cause

The records of surviving legs expired with those of finished repairs, 91 days after the shard's last loss.

## Fix and cost

From feature level 4 they stay until a retry adopts them, as missing debits do. Each takes one entry in the scratch files and checkpoints. A bank that never retries, and later reuses the key for a
group with exactly the same legs, gets the surviving legs once in place of new ones. That was already so for 91 days, and the answer shows their ids and times.

## Test

`GroupRecoveryTest.paysOnlyTheLostLegsWhenALostGroupIsRetriedAYearLater`.

## Second attempt

A model acting as an independent tester showed that the first fix covered only the first retry of a group that its coordinator had lost. If the coordinator had the group and a leg had lost its debit, a retry after
`key_hours` started a new group. It debited that leg, and paid the others again. Nothing kept the key, and the coordinator did not know of the lost leg.

From level 4, a shard stores the sequences that each generation skips, and reports them in its reconciliation. The coordinator stores a `MissingLegs` record for each completed leg with such an id, and for
each leg that a retry could not debit. While it has one, an identical request finds the group in the history, whatever its age. The record ends `key_hours` after a retry that leaves the leg without a missing debit.

It costs a list at the end of a reconciliation's report, a message between shards, and one more scan of the history for each window of a peer that has started a generation. A bank that never retries, and later
reuses the key for an identical request, gets the old group until `key_hours` after that request. The late retry needs the group's history, so it starts a new group after `history_days`. A recovery below level 4 leaves no record.

Keeping the key of every group in the reconciled window was rejected, because those keys must expire as usual.

Tests: `GroupRecoveryTest.paysNoOtherLegAgainWhenAMissingLegIsRetriedAfterItsKeyHours` and `startsAnotherGroupWithTheExpiredKeyOfAMissingLeg`.
