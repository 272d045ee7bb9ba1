# F810: A pacs.008 that got RJCT paid when a copy arrived

It was found by a model acting as an independent tester. A message got `AC02` or `AC03`. Its alias or account was then created, and a copy paid, after the bank had released the funds.

## Cause

A refusal by the gateway, the worker or the payer's shard stored nothing.

## Fix

From level 6, each refusal that depends on state or time is stored beside the id's claims before it is answered. [The outcomes of messages](../message-outcomes.md) has the design and the options. Level 5 cannot store it, and behaves as 0.5.0 does.

## Cost

A rejection takes a commit and a confirmed read, and up to 2 s more if its own claim has no holder. It is `PDNG` while the claim's shard is unavailable.

## Test

`MessageOutcomeTest` and `IsoIdentityProcessTest.repeatsARejectionWhoseCauseHasEnded`.
