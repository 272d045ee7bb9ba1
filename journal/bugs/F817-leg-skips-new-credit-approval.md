# F817: A leg was credited without its bank's new approval

Found by a model acting as an independent tester, in 0.5.0.

## How it showed

One leg had voted while its group waited for another's verdict. The operator gave its payee's bank a credit approval URL, and got 200. 3 s later the group committed, and the leg was credited without a request or a notice.

## Cause

A new credit approval flushed only the credits in the channels. `SuspensionBarrier` awaited groups only for a suspension, and the simulator's `CreditChecker` judged a leg by the settings at its start.

## Options

| Option | Outcome |
|---|---|
| Wait for those groups | Not built. A group can take 25 s, and every later change of the settings, such as a revocation, would wait behind it. |
| Withdraw the leg's vote, and ask the bank | Not built. The coordinator may have committed, so this needs a further round of the protocol, and its cases in a forced recovery. |
| **Abort them, and wait for their end** | Built, as for a suspension. A committed group ignores the abort, and is credited before the answer. |

## Fix

From level 6, the shard of a leg's payer does that when it applies the change, or a snapshot of the settings. Only it knows whether the leg has passed `payee_approve`; a leg that has not will ask the bank, and its group continues.
The payee's shard, which aborts for a suspension, would have to fail those groups too.

The group ends with `payee_declined`, as a payment does whose bank cannot be asked. A new reason would have broken clients that switch over the present ones. At level 5 the bug remains, because the abort changes what apply computes.

## Tests

`TransferGroupTest.abortsAnUndecidedGroupWhoseLegHasSkippedANewCreditApproval`, which failed before, and `creditsNothingAfterANewCreditApprovalIsAcknowledged`. `CreditChecker` now judges the approval of a leg at its credit.
