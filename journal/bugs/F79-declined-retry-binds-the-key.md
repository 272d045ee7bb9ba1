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

The legs of a group are still open. If the payer of a credited leg cannot pay when its lost group is retried, later retries do not debit it either, and the operator has to use `audit resolve`.
A leg on another shard is declined only after the coordinator has bound the key, so the fix for transfers does not carry over. `GroupRecoveryTest.debitsACreditedLegOnceItsPayerCanPay` is expected to fail.

## Tests

`LossTest.leavesTheKeyOfAMissingDebitUnusedWhileItsPayerCannotPay` and `ForcedRecoveryScenarioTest.declinesNoRetryOfAMissingDebitBeforeTheReconciliation`.
