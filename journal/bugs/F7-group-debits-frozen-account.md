# F7: A group commits after the freeze of its payer was acknowledged

Found by a model acting as an independent tester.

## Symptom

One leg of a group had voted, and another waited for its verdict. The operator froze the payer of the first and got 200. The verdict was
sent only then, and the group committed and debited the frozen account.

## Cause

A leg that has voted cannot end by itself, so the freeze sends an `AbortRequest` to the coordinator. The freeze was answered at once, and the
verdict could reach the coordinator first. Closures had the same flaw.

## Fix

`FreezeBarrier` delays the response until each such leg has ended or knows that its group has committed. A keyed retry waits in the same way.
Only the time of the response changes, so the fix needs no feature level. Compensating the leg at the freeze would break the group's atomicity.

Cost: the freeze of an account with a voted leg takes two more commits and a round trip between the shards. While the coordinator's shard
cannot commit, the account is frozen, but the request gets 504 after 56 s.

## Tests

`TransferGroupTest.acknowledgesAFreezeOnlyOnceTheGroupsOfItsVotedLegsAreDecided`.
