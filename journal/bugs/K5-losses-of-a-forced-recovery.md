# K5: What a forced recovery loses without a repair

Admitted in [transfer-groups.md](../transfer-groups.md), [channel-reconciliation.md](../channel-reconciliation.md), [loss-repair.md](../loss-repair.md) and
[event-cursors.md](../event-cursors.md). Each of the six parts was reproduced. Two are fixed, the issuance cap is fixed but for one case, and three have expected failures in `UnrepairedLossTest`.

## An old cursor skips events (fixed)

A cursor of 0.1.0 has no checksum, so new transfers at its offsets were skipped. It now gets 400 once any shard has started a generation, even one that lost nothing. Opening a
stream with such a cursor costs one audit. `ReleasedCursorTest` shows it.

A newer cursor went unchecked after some deletions; see [F94](F94-deletion-disables-cursor-check.md).

## Three parts that no fix can remove

A forced recovery follows the loss of three disks, which can be all that hold a committed write. An archive gets a write only after its commit, and nothing makes the absent disks return.

| Part | Test | Way out |
|---|---|---|
| A lost transfer within one shard is not listed | `listsALostTransferWithinOneShard` | The audit lists the shard and the interval. Participants retry their transfers of that time. |
| A bank that was asked to approve a wholly lost transfer gets no `cancel` | `cancelsTheApprovalRequestOfALostTransfer` | The bank reads or retries each transfer of that interval that has no outcome. |
| A group is partly paid after its coordinator lost it | `paysAllLegsOrNoneOfAGroupThatItsCoordinatorLost` | A retry with its key pays the rest. |

**A transfer within one shard, and an approval request.** Neither need leave a trace on another shard: a payer's approval precedes the first one, and the lookup that precedes a payee's can be lost with it. Take a run with such a transfer, and one in which its client never sent it.
The two remaining replicas have received neither, so every remaining disk has the same bytes in both runs. The transfer's id, key, payer and amount exist only at its client and its bank. A recovery that listed or cancelled it
in the first run would do so in the second. Recording every write on a second shard would only move the limit, because the same three sites can hold that record.

**A group that its coordinator lost.** The other legs' payers, payees and amounts were only in the lost entries. The surviving leg has a 64-bit hash of them, which many requests share. Storing all terms with each leg would not suffice either.
Let the lost interval also contain the deposit that funded a lost leg, and let the surviving leg's payee withdraw its money. Paying the lost leg then overdraws its payer, and reversing the surviving one overdraws its payee, so no state with all
legs or none is reachable. Only the bank has both the terms and the funds, and its retry pays the rest.

A model acting as an independent reviewer checked the arguments for these three parts against the code.

A group whose coordinator lost only the commit no longer expires during the reconciliation; see [F23](F23-credited-transfer-is-compensated.md).

## The issuance cap is inexact (fixed, but for one case)

The control shard lost a grant and made it again, so more than 2^53 - 1 of a currency could be issued. A shard that lost a grant lowered the cap for good. Nothing is
granted until a shard has issued 2^52 divided by the shard count, which is 7.5 x 10^13 minor units with 60 shards.

No running totals are needed, because the pool is the cap less what the shards have issued or reserved. From feature level 4 the control shard recounts a pool after a channel reset, and before its first grant in a
generation. Each shard discards its allowance and reports that sum. A shard that has borrowed asks for the recount too, because the control shard may have lost the whole pool.
In a currency with a pool, deposits then wait until every shard has answered. `IssuanceRecoveryTest` covers it.

A shard that had lost its answer to a recall could use that allowance until the recount reached it. Its state is that of a shard that was never recalled, so after its forced recovery it issues nothing, in any currency, until it has reconciled
with the control shard. After a loss it also waits for that shard's snapshot of the settings, which now follows the recounts. Deposits and opening balances on a recovered shard therefore wait while the control shard is unavailable.
The test is `usesNoReturnedAllowanceBeforeTheRecount`.

One case remains: the control shard has lost the recall too, and the borrower has not reported yet (`usesNoReturnedAllowanceBeforeTheBorrowerHasReconciled` is expected to fail). Take that run, and one without the borrower's deposit. The recalled shard and
the control shard have the same bytes in both, and only the borrower, which can be any shard, differs. A deposit must be refused in the first run, so it must wait in both until every shard has reported. No fix can keep the cap exact without that wait.
The wait is needed only on a forced shard whose control shard was forced too. There, one unavailable shard would stop all deposits, which is [F85](F85-unreconciled-peer-delays-timers.md) again, and is worse than an excess that needs a currency near its cap.

That wait was built and withdrawn. A forced shard queried the control shard before it issued anything. A forced control shard replied only once every shard had answered its own query, and so after the borrower's recount.
It kept the cap exact in that test, and passed the engine's other tests. It failed `ForcedRecoveryScenarioTest.declinesNoRetryOfAMissingDebitBeforeTheReconciliation`, which deposits on a forced shard while another shard is unreachable.
By the argument above, no exact rule passes that scenario unchanged.

Narrower rules were considered and not built. A wait only in currencies that have a pool, or that are near their cap, fails because one lost deposit can create the pool and recall everything. A wait only for large deposits fails because the borrower
can have left less than any amount. A reserve that no recall takes would refuse deposits below the cap without any fault.

## A lost credit is listed instead of repeated (fixed)

A shard remembered 65,536 accounts that were newer than its recent generations. Beyond that it could not tell the payee from a new account with its id, and refused the repetition. Rows are only
appended, in the same order on every replica, so from level 4 a shard stores the number of its accounts with each gap, and compares the payee's row index with it.
The test is `LossTest.repeatsALostCreditAfterManyNewAccounts`.
