# F4: A valid transfer overflows `held` and halts every replica

Found by a model acting as an independent tester.

**Symptom.** A bank passed 2^53 - 1 around three accounts while the first one's credit replies were delayed. At the ninth unsettled
transfer every replica of its shard threw, and did so again at each restart.

**Cause.** The cap on the total issued bounds balances, but not `held`: money that returns before its transfer has settled counts once per
transfer. The row has 56 bits for it, and `Account.addAmount` throws beyond them.

**Fix.** The last check of `CheckPayerStep` declines with `capacity_exceeded` exactly the transfers that would throw. A halted cluster
cannot finalize an upgrade, so the rule applies at level 3 too. That is safe, because no replica has another result for such an entry.
Levels 1 and 2 stored 63 bits and accepted these transfers, so a replay of those accepts them too. The cost is one comparison.

Catching the exception would not do: the balance has already been reduced, and the entry has other commands.

**The other throws in apply.**

| Throw | Input that reaches it |
|---|---|
| A balance above 2^56 | A forced recovery that loses nine such cycles repeats nine credits. A repeated or new credit that does not fit is now refused. |
| The same, from a deposit, a leg or a sweep | Forced recoveries that first put seven times the cap into one account. From level 3, the deposit is declined with `capacity_exceeded`, the leg ends with `lost_in_recovery`, and the sweep completes with the amount 0 and leaves the fees accrued. |
| The same, from a release | The same input. The balance grows beyond 56 bits. |
| `CurrencyTotals.held` passes 2^63 | 1,025 unsettled transfers of the cap. It does not throw: snapshots keep all 64 bits, and the audit subtracts the credited amounts modulo 2^64. |
| `compensateSaga` after the pivot | None. Its callers test the step first, and no step after a pivot refuses. |
| `applyReply`, `checkSagaCanEndWithout`, `CreditRepeater.applyResult` | Only a message that a channel duplicates or delivers after its reset |
| `QuotaPools`, `RefundCounters`, `Ledger.getAccount` | None. `findCurrentPool` and `Authorizer` check first, and accounts and participants are never deleted. |

The last three rows come from reading the code. The replay generator's random commands and forced recoveries also ran at level 4 with 200 seeds, and reached no throw.

**Amounts that cannot be refused.** A release cannot be refused, and neither can an entry of level 1 or 2 that its release applied. Reserving room for `held` at each credit would decline valid credits,
because `held` also counts money that has been paid. The account's profile now stores the bits above 56, so amounts have the 63 bits of levels 1 and 2 again, and those releases halted beyond that too.
A snapshot of theirs with such an amount used to be read as an update count, and is now converted. A profile's bytes change only while it has such bits, which no replica of 0.3.0 survives. Reading an amount costs one more array access.

**Tests.** `OverflowTest`, `LedgerTest.restoresAWideAmountOfLevel2`, and `ReplayTest.continuesLogAtWhichReleaseHalted` on a log that 0.3.0 wrote up to its halt.
A real cluster of 0.3.0 that had halted this way started with the fix at level 3, settled every transfer and passed the deep audit.
