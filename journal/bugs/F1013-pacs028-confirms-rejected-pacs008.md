# F1013: A pacs.028 gets `ACSC` for a pacs.008 with an invalid account

It was found by a model acting as an independent tester, and is open. A schema-valid pacs.008 with a used `TxId` gets `AC03` for equal accounts, or `AC02` for account 0. A pacs.028 about that message gets the status of the `TxId`'s holder.

## Cause

The gateway refuses such a request while it parses its fields, before `TransferOutcomes` can store a status record. Without a record, `StatusRequestTranslator` takes the message for a copy of the holder.

## Proposed fix

Store a status record for each refusal by the parser, on the direct path of `IsoExchange` and in `CreditTransferTranslator`. It has not been tried.

## Tests

`IsoStatusScenarioTest.reportsTheRejectionOfAPaymentWithAnInvalidAccount` is expected to fail.
