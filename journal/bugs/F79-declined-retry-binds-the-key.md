# F79: A declined retry binds the key of a missing debit

Found by a model acting as an independent tester.

## How it showed

A forced recovery lost a deposit and the debit that it had funded. The bank's retry ended as `insufficient_funds`, and so did every later one, although the payee had the money.

## Cause

The refusal was stored under the key, like that of any transfer.

## Fix

From feature level 4, a retry of a missing debit that fails the payer's check gets 409 and leaves its key unused. Until its shard has reconciled with the payee's, nobody knows which payments are such
retries, so at every level the owner holds back all payments to that shard: for up to 4 s after it took over, and then with 503.

## Cost and limits

Those payments used to wait as `crediting`. A cluster of 0.3.0 has the bug until its upgrade is finalized.

## Groups

A leg on another shard is declined only after the coordinator has bound the key, so the fix for transfers did not carry over. From level 4:

- A leg whose credit has survived is past its commit, so it completes when its branch opens, whatever the other legs do.
- If its payer cannot pay, the group lists the lost id, which shows as a missing leg. The first leg has the key, so there the whole retry gets 409 without an effect.
- A gateway that answers a creation with missing legs first submits `RetryLeg` for each. That debits the payer under the listed id if the loss is still open. It also repairs a group that
  had ended before its leg was lost, whose key was bound all along.
- The coordinator holds back a group until it has reconciled with the group's shards, as it does for a payment.

Unbinding the key after a declined retry was rejected: the same key would answer `compensated` and then pay legs that the bank may have sent again. A retry whose first leg completes at once has no timer, so
its other legs stay held while one of its shards is down.

## Tests

`LossTest.leavesTheKeyOfAMissingDebitUnusedWhileItsPayerCannotPay` and `ForcedRecoveryScenarioTest.declinesNoRetryOfAMissingDebitBeforeTheReconciliation`.
For groups, the tests of `GroupRecoveryTest` that start with `debitsACreditedLeg`, and `paysNoMissingLegWhoseCreditWasLostToo`.

## Second attempt for groups

A model acting as an independent tester showed that the fix covered only open losses. After `audit resolve`, a retry in which another leg was declined reported the paid leg as `compensated`, because the
refusal came before the lookup of a booked loss. From level 4, a booked leg completes whatever the other legs do. [F136](F136-retry-during-booking-compensates-paid-leg.md) is the same for a booking in progress.

Test: `GroupRecoveryTest.completesABookedLegWhenAnotherLegOfTheRetryIsDeclined`.

## Third attempt for groups

A leg was still refused as usual if its branch opened after the coordinator had reconciled with both of its shards, and before those two had with each other. That also explains a credited leg that ended as `expired` under load
beside a blocked shard: its lost branch was opened again, and the new leg waited for the blocked payee's shard until its deadline.

From level 4, a shard stores an `OpenBranch`, and the group's later messages, while it awaits the payee's shard of a leg that it pays (`DeferredMessages`). It applies them at the resumption, when it knows the credit. A loss in
its channels with the coordinator discards them, because the coordinator may have lost that group too and repeats the others.

A group with such a leg has no outcome until the payee's shard returns, where it used to expire. Its other legs are still released at the deadline, unless the coordinator awaits that shard too. It counts against its participant's
limit of open groups meanwhile. Submitting `RetryLeg` for compensated legs was rejected: it adds a write per leg to every declined group, and the group's answer would hide the debit.

Tests: `debitsACreditedLegThatWasRetriedBeforeItsShardFoundTheCredit` and `doesNotAdoptACreditForALostRetry` in `GroupRecoveryTest`, and `CommittedGroupRecoveryTest.paysARestartedLegWhosePayeeShardReturnsLate`.

At level 3 no shard awaits its peers, so this case remains until the upgrade is finalized. `GroupRecoveryTest.debitsACreditedLegThatWasDeclinedBeforeItsShardFoundTheCreditAtLevel3` is expected to fail.

## Since 0.5.0

What remained needed writes at level 3, which no owner logs any more. Its expected failure is removed; the same scenario runs at the latest level in `GroupRecoveryTest`.
