# K27: A decision gets 429 if its site has not applied the hold

Listed as open in [the journal](../overload.md).

## Cause

The gateway authorized an accept or reject by reading the hold, and an overload could refuse that read.

## Status

The entry was outdated. Since feature level 2 the payer's shard authorizes decisions, and the gateway submits them without a read. No code changed.

## Tests

`AuthorizationTest.submitsADecisionWithoutAReadThatAnOverloadCouldRefuse` refuses everything but decisions.
