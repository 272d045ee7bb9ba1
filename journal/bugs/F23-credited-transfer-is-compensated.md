# F23: A credited transfer ends as expired after a forced recovery

Found by a model acting as an independent tester.

## How it showed

Transfers were `approving` when the lost interval began, and completed within it. The new owner asked the bank again, and the verdict arrived before the
payee's shard had reported the credit. The sagas were overdue by then, so they ended as `expired`, and their retries never debited.

## Cause

Only timers waited for the reconciliation. They waited for at most 4 s, and only in the epoch that started the generation. A verdict, an accept, a reject, a void,
a release of holds and a freeze compensate too.

## Fix

An owner holds back every write and timer that can end a saga which is older than the generation, until the shard of that saga's payee has reported. A leg waits
for all account shards, because any of them can know the commit. `ReconciliationGuard` derives this from the replicated suspensions, so it
survives a change of owner. A verdict from an endpoint waits in memory. A client's write waits for 4 s, and then gets 503. Nothing is logged differently, so
the fix needs no feature level.

| Option | Why not, or why |
|---|---|
| Hold back all writes for 4 s | A peer that needs longer brings the bug back. Replays have taken 15 s longer on some shards than on others. |
| Hold back all writes until every peer has reported | One blocked shard would stop all others. |
| Hold back what depends on an unreported peer, without a timeout (chosen) | Such a saga waits for its payee's shard, as one that is `crediting` does. |

## Cost

Timers fire in deadline order, and the log entry that fires them cannot skip one. While an overdue saga waits for an unavailable shard, the other
holds of its shard are released late too. They cannot be captured after their deadlines. An owner that starts with suspended channels scans its sagas once.

## Second attempt

A model acting as an independent tester showed that this cost also followed an ordinary reboot with a site away, if one more machine stayed down: no hold expired, a freeze got 503, and so did the retry of a
completed transfer. The wait without a timeout now applies only after a forced generation, or after two generations within one suspension, because the first may have been forced. Any other waits for 4 s, as in 0.3.0.
A stored key is answered before the check. [F85](F85-unreconciled-peer-delays-timers.md) removes the remaining cost from level 4.

A generation that a node of 0.3.0 started does not record whether it was forced; see [F216](F216-upgraded-owner-misreads-forced-generation.md). `releasesHoldsAfterAReboot...`, `freezesAnAccountAfterAReboot...` and
`answersTheRetryOfACompletedTransfer...` failed before this change, and `completesCreditedTransferAfterAForcedRecoveryAndAReboot` guards the case of two generations.

## Tests

In `ForcedRecoveryScenarioTest`: `completesCreditedTransferWhoseRepeatedVerdictPrecedesTheReconciliation`, `delaysFreezeThatWouldCompensateACreditedTransfer`,
`delaysDecisionOnAHoldWhoseAcceptanceWasLost` and `expiresHoldsThatDoNotDependOnTheUnreachableShard`.
