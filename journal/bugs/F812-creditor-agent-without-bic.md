# F812: A CdtrAgt without a BIC paid a third bank's customer

It was found by a model acting as an independent tester. The agent was named by a clearing member id, an LEI or a name, and `Othr/Id` was an account of another bank.

## Cause

The reader returned null for such an agent, as for an absent one, so the check of the account's bank was skipped.

## Fix

An agent with any identification but no `BICFI` gets `RC01`, at every level. An empty one, or `NOTPROVIDED`, names no bank and is accepted, as SEPA's payments by IBAN alone need.

## Options and wrong guesses

A fault of the reader would be simpler. But the copy of such a message that 0.5.0 has paid would then get `RJCT`, so the translator rejects it after looking for that payment.

## Test

`IsoIdentityProcessTest.paysOnlyTheNamedCreditorAgent`.
