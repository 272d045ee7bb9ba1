# F823: The retry of a declined duplicate lost its original when the payer's alias changed

It was found by a model acting as an independent tester. It got a new transfer, 422 or 404.

## Cause

A retry by a changed alias followed the id's claim, which leads only to the holder.

## Fix

From level 6, the worker stores the duplicate's transfer id as the request's outcome before it answers. A retry that is no copy of the holder reads that. See [the outcomes of messages](../message-outcomes.md).

## Cost

A declined duplicate with a `payer_alias` takes one more commit.

## Test

`MessageOutcomeTest.returnsADeclinedDuplicateAfterItsPayersAliasHasChanged`.
