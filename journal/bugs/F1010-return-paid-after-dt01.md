# F1010: A pacs.004 that got `DT01` paid when it had one more reference

It was found by a model acting as an independent tester. A return got `RJCT DT01`. With the same `RtrId`, payment and amount, a current `CreDtTm` and an added `OrgnlEndToEndId`, it paid, while the first form still got `RJCT`.

## Cause

`ReturnTranslator.findTarget` found the payment, but stored `DT01` only under the references as written, and did not reserve the id. The fixes of F987 and F988 did not cover their combination.

## Fix

A return whose `CreDtTm` is out of range is bound to its payment like any other. The payee's shard then stores `DT01` as the outcome of the execution that all wordings share, unless a copy has paid.
Storing `DT01` in the reservation was rejected by reasoning: only the payee's shard can order a rejection against a copy that is about to pay.

Such a message costs two more commits, and reserves its `RtrId` for `key_hours`. If that id is reserved for another payment or amount, it gets `AM05` instead of `DT01`. No format changes.
A message that finds no payment still binds only its own references.

## Test

`IsoCopyScenarioTest.keepsRejectingAReturnWhoseCreationTimeAndReferencesAreCorrected`, which got `ACSC` for all four offsets without the fix.
