# F845: A retry after its deadline did not restore a lost claim

It was found by a model acting as an independent tester. After a forced recovery and the documented retries, the ids were not found and paid again.

## Cause

Only the claim that accompanies a request restored one, and it is refused from the deadline on. The operator's request has none.

## Fix

If such a request ends with a transfer that has had its claim, the worker sends that claim again without a deadline. It needs no grant, so a 404 stays final. This needs no new level.

## Cost

One more request for each payment that arrives within 1 s of its deadline or from the operator. Like the accompanying claim, it is not awaited.

## Test

`TransactionIdTest.restoresALostClaimByARetry`.
