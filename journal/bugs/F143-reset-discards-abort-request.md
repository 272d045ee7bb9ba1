# F143: A reset of the channels discards the abort request of a freeze or suspension

Suspected by a model acting as an independent tester, and confirmed in an engine test.

## How it showed

The operator froze the payer of a leg that had voted, or suspended its participant, around a forced recovery of the group's coordinator. The group stayed open and could still commit and pay that leg.
The freeze or suspension was not confirmed until the group was decided.

## Cause

A reconciliation that finds a loss discards the messages between the two shards. The branch then repeated its votes, but not its `AbortRequest`.

## Fix

From level 4, a branch that is not committed derives the requests again from its accounts and participants, and sends them before its votes. The request for a lack of capacity needs no change, because the coordinator
repeats the opening that causes it. Until the upgrade is finalized, the bug remains.

## Tests

In `AwaitedGroupTest`: `abortsAGroupWhoseFreezeRequestWasLost` and `abortsAGroupWhoseSuspensionRequestWasLost`.
