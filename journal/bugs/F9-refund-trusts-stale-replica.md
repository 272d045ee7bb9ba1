# F9: The retry of a refund gets 404 at a lagging site

Found by a model acting as an independent tester.

## Symptom

A refund had completed. Its retry, and a new refund, got 404 `account_not_found` at a site that was catching up, or whose other node was cut off.

## Cause

`RefundCall` reads the original and its refund total locally, and ended the request with any problem of those reads. The payee's replica had not
applied the account yet. A stale replica could also report a lost credit, a reconciliation or an outdated total for as long as it was cut off.

## Fix

Only a terminal original and a total are taken from local reads, and the shard checks the total. Any problem restarts the call with
confirmed reads, and so does the shard's refusal of the total. Cost: a refused refund takes up to two confirmed reads more.

## Tests

`RefundCallTest.endsWithNoProblemOfAStaleReplica` and `confirmsATotalThatTheShardRefusesAsOutdated`.
