# F1004: The retry of a keyed `participant quotas` exits with 1

Found by a model acting as an independent tester, as a regression of F884. It is partly fixed.

## Cause

The command merges the present quotas into its body. After a change of an omitted quota, its retry has another body and gets `idempotency_key_reused`.

## Fix

After that refusal, the command succeeds and prints the present quotas if they have the requested values. With `--json` it then prints the participant as `participant list` does.

## Open

The retry still exits with 1, without an effect, if both a requested and an omitted quota have changed. The command cannot tell that from a reused key. The full fix is a partial update in the API, which needs a feature level.

## Test

`OperatorCommandsTest.answersAKeyedQuotaRetryAfterAnotherQuotaHasChanged`, and the expected failure `answersAKeyedQuotaRetryAfterItsOwnAndAnotherQuotaHaveChanged`.
