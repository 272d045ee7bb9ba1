# F621: The repetition of a settled pacs.008 was rejected after its debtor's IBAN was created again

It was found by a model acting as an independent tester. A bank paid from an IBAN, deleted that alias and created it on another account. The same message then got `RJCT`, which says that no money moved:
`AB03` after its `deadline`, `AM03` if the new account had another currency, and `AC02` if that was the payee. After a move instead of the deletion, it got `ACSC`.

## Cause

A retry followed its claim to the previous account only if the alias was missing or recently moved, or if the new account declined a transfer. A refusal that starts no transfer was final.

## Fix

Every refusal of a request with a `payer_alias`, except a temporary one, follows the claim first.

## Test

`AliasApiTest.answersARetryThatTheNewAccountOfThePayersAliasRefuses`.
