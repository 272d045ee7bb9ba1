# F987: A rejected pacs.004 paid when it had one more reference

It was found by a model acting as an independent tester. A return got `AM04`. With the same `RtrId`, payment and amount, and an added `OrgnlEndToEndId`, it paid, while the first form still got `RJCT`.

## Cause

The key of the outcome on the payee's shard hashed the references as written, although the id was already reserved for their target.

## Fix

The reservation stores the hash and the `CreDtTm` of the first message, and each decision that agrees with it copies them. So all wordings have one outcome, and a late one still finds it after its expiry.
A stored outcome grows by 1 byte, or by about 15 with these fields.

| Option, rejected by reasoning | Why not |
|---|---|
| Key by id, amount and target | A return whose payment a forced recovery has lost must find its outcome without a target. |
| Key by id and amount | The outcome outlasts the reservation, so a new use of the id could get it. |

A message that found no payment still binds only its own references, since a mistyped reference must not use up the id.

## Test

`IsoCopyScenarioTest.keepsRejectingAReturnThatNamesItsPaymentDifferently`.
