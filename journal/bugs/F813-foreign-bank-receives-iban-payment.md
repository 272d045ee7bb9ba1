# F813: A bank that had registered another's IBAN got its payments

It was found by a model acting as an independent tester. The `CdtrAgt` named the right bank.

## Cause

The translator compared the banks only for an account id.

## Fix

The request carries the agent's participant to the worker that resolves its aliases. An alias of another participant counts as unknown after a confirmed read, so the payment is declined with `AC03`. The payer's shard validates that same attestation. The worker removes the agent from the request, so this works at level 5.

## Options and wrong guesses

- A read in the gateway would race the operator's move of the alias, and take every IBAN payment off the direct path.
- A comparison in the payer's shard needs level 6.

## Cost

The worker encodes the request's options again, where it copied their bytes.

## Test

`MessageOutcomeTest.paysAnAliasOnlyAtTheCreditorAgent` and `IsoIdentityProcessTest.paysOnlyTheNamedCreditorAgent`.
