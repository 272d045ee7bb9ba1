# F986: A pacs.008 got the `ACSC` of a JSON transfer

It was found by a model acting as an independent tester. The transfer had its id, accounts, amount and reference. The message's UETR and remittance reached nobody, and a stored `RJCT` turned into `ACSC`.

## Cause

`CreateTransfer.isRetryOf` skipped the comparison of the ISO data if the original had none.

## Fix

A pacs.008 is a copy only of a pacs.008. A JSON request can still repeat one, because all its fields are compared.
Accepting a message without a UETR was rejected by reasoning: its names and agents would still be unchecked, and its rejection could still change.

A bank that changes its format must repeat an open JSON request as JSON. If a JSON retry has repaired the lost debit of a pacs.008, the record has no ISO data, and that message gets `AM05`.

## Test

`MessageOutcomeTest.takesNoJsonTransferForACopyOfAMessage`.
