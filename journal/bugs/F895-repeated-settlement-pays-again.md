# F895: A window could be paid out twice, and a suspended bank could create recalls and aliases

Found by a model acting as an independent tester. A repeated `settlement book` booked again.

## Cause

The command generated a key, and nothing compared a settlement with the others of its window. Only the creation of an account checked the suspension.

## Fix

The command's default key is `window-ID-CURRENCY`, and it needs `--key` without a window. From level 6, the pool's shard refuses a settlement with the same sign as the sum of its window's earlier ones. A reversal stays possible.
Refusing only an equal amount would miss a recomputed one, and a comparison with the window's `net` needs every shard. The cost: a second instalment must omit the window.

From level 6, a suspended bank's new recall or alias gets 403. A gateway cannot do that at level 5, because it cannot tell a retry, which must still work.

## Test

`WindowSettlementTest`, `SuspendedCreationTest` and `OperatorCommandsTest.booksARepeatedSettlementOnce`.
