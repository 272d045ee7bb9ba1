# T3: The relaxed freeze rule, and no check of retention

Found by a model that reviewed the checkers. [Another file](T3-simulator-accepts-unavailable-archive.md) covers `ResponseChecker`.

## The relaxed freeze rule is the promise

The API promises that an operator's freeze ends the sagas that are `approving`. It does not end one that is `crediting`, because the credit may have been paid. If the payee's shard then answers that its bank must
approve, the saga ends with `payer_frozen` while the freeze lasts, and otherwise starts that approval. The earlier rule reported the second case, in which the account is open and nothing was `approving` during the freeze.

That needs no freeze bug: `PayeeApprovalTest.asksThePayeeIfAFreezeIsLiftedDuringTheFirstCreditRequest` produces it without a fault. So the rule stays. It applies only if a response showed the saga `crediting` before the freeze, and
none showed its approval before the operator's reopening; `AccountRuleCheckerTest` rejects twelve neighbouring histories. `verify`'s `AccountRuleCheck` has the same exception, and `PaymentRuleChecksTest` rejects eleven.
Both still report the permitted case if no response showed the saga `crediting` before the freeze.

## `AtMostOnceCheck` stays strict

It requires a `hold` entry of the full amount and a `release` of the rest, so it would report the [retry of a lost, partly captured hold](F75-retried-hold-is-decided-again.md). That retry exists only after a forced recovery has lost a committed debit.
No fault of `verify` loses one, and a run that does has broken P1 already. An exception would hide a missing `release` in ordinary runs.

## P11

`verify` cannot reach a retention period: that takes three clocks that jump together, which its own checks of log time and deadlines forbid. The random runs of `simulate` never expire anything either. Two simulator tests do.
Without the first line of [F1](F1-snapshot-misdates-segment.md)'s fix, the one in `HistoryLog.adoptState`, and with its other safeguards:

| Test | Result |
|---|---|
| `SnapshotRetentionScenarioTest`, one script | Fails |
| `RetentionSimulationTest`, new | 6 of 20 seeds fail, by an incomplete export, a deleted transfer or a repeated payment. They include two of the four that the suite runs. |

The new test draws the three periods and whether there is an archive. Four times, it crashes, reboots, wipes or pauses a node for up to eight days, with transfers and sometimes an archive outage meanwhile.
Every site must then return each unexpired transfer by id, in an export and to a retry. With the fix, 200 seeds passed.
