# K5: What a forced recovery loses without a repair

Admitted in [transfer-groups.md](../transfer-groups.md), [channel-reconciliation.md](../channel-reconciliation.md), [loss-repair.md](../loss-repair.md) and
[event-cursors.md](../event-cursors.md). Each of the six parts was reproduced. Two are fixed, the issuance cap is fixed but for a short interval, and three have expected failures in `UnrepairedLossTest`.

## An old cursor skips events (fixed)

A cursor of 0.1.0 has no checksum, so new transfers at its offsets were skipped. It now gets 400 once any shard has started a generation, even one that lost nothing. Opening a
stream with such a cursor costs one audit. `ReleasedCursorTest` shows it.

A newer cursor went unchecked after some deletions; see [F94](F94-deletion-disables-cursor-check.md).

## Three parts that no fix can remove

In each, a run with the lost write and a run without it leave the same bytes on every remaining disk, so no recovery can treat them differently. Recording
every write on a second shard would only move the limit, because a forced recovery can roll back that shard too.

| Part | Test | Way out |
|---|---|---|
| A lost transfer within one shard is not listed | `listsALostTransferWithinOneShard` | The audit lists the shard and the interval. Participants retry their transfers of that time. |
| A bank that was asked to approve a wholly lost transfer gets no `cancel` | `cancelsTheApprovalRequestOfALostTransfer` | The bank reads or retries each transfer of that interval that has no outcome. |
| A group is partly paid after its coordinator lost it | `paysAllLegsOrNoneOfAGroupThatItsCoordinatorLost` | A retry with its key pays the rest. |

The surviving leg of a group shows that others existed, but not their terms, and reversing it would debit a payee that was told `credited`.
A group whose coordinator lost only the commit no longer expires during the reconciliation; see [F23](F23-credited-transfer-is-compensated.md).

## The issuance cap is inexact (fixed, but for a short interval)

The control shard lost a grant and made it again, so more than 2^53 - 1 of a currency could be issued. A shard that lost a grant lowered the cap for good. Nothing is
granted until a shard has issued 2^52 divided by the shard count, which is 7.5 x 10^13 minor units with 60 shards.

No running totals are needed, because the pool is the cap less what the shards have issued or reserved. From feature level 4 the control shard recounts a pool after a channel reset, and before its first grant in a
generation. Each shard discards its allowance and reports that sum. A shard that has borrowed asks for the recount too, because the control shard may have lost the whole pool.
In a currency with a pool, deposits then wait until every shard has answered. `IssuanceRecoveryTest` covers it.

A shard that has lost its answer to a recall can use that allowance until the recount reaches it (`usesNoReturnedAllowanceBeforeTheRecount` is expected to fail). Its state is that of a shard
that was never recalled, so closing the interval would make the deposits of every currency wait for the control shard after each recovery. That was not built.

## A lost credit is listed instead of repeated (fixed)

A shard remembered 65,536 accounts that were newer than its recent generations. Beyond that it could not tell the payee from a new account with its id, and refused the repetition. Rows are only
appended, in the same order on every replica, so from level 4 a shard stores the number of its accounts with each gap, and compares the payee's row index with it.
The test is `LossTest.repeatsALostCreditAfterManyNewAccounts`.
