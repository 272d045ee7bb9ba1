# F913: A message acted on a payment that all its references but `TxId` contradicted

It was found by a model acting as an independent tester. A second payment with a used `TxId` got `AM05`. A pacs.028 with its UETR then got `ACSC`, and a pacs.004 debited the first payment's payee.

## Cause

Only `TxId` was compared.

## Fix

`ExpectedPayment` also compares the UETR, `EndToEndId`, the original amount and `DbtrAgt`. A value that the payment lacks contradicts nothing, because a bank's system may have to invent a UETR for a JSON payment. The payer's own `MsgId` only selects among holders, because it may have repeated the payment in another message.

A verdict carries these values to the shard, as it does its `TxId` since [F625](F625-verdict-ignores-contradicting-txid.md). A read before each verdict would have had a lower priority than the verdict in an overload. Only level 5 has that read.

## Test

`IsoReferenceScenarioTest.refusesEveryMessageWithAReferenceThatContradictsItsPayment`, at levels 5 and 6.
