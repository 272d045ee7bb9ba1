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
