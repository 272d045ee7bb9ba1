# F808: An invalid pacs.008 got the ACSC of another payment

It was found by a model acting as an independent tester. A message with an unknown creditor, an unknown `CdtrAgt` or an old `CreDtTm` got `ACSC` and paid nothing, if an earlier payment had its `TxId`, minor units and `EndToEndId`.

## Cause

Before it rejected a message, the translator looked for an earlier copy with a test of its own, which compared only those three values.

## Fix

The translator builds the `CreateTransfer` that it would have submitted, and `isRetryOf` decides. That now also compares the payer, which the key had implied. An expired message searches all holders of its id. See [the outcomes of messages](../message-outcomes.md).

## Options and wrong guesses

Submitting the message as a retry that cannot start would reuse the shard's test. It finds nothing once the key has expired, and leaves a claim for each invalid message.

## Test

`IsoIdentityProcessTest.givesThePaidStatusOnlyToCopiesOfThePayment` and `MessageOutcomeTest.answersAViolationWithTheOriginalOnlyForATrueCopy`.
