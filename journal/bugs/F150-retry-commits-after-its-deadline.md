# F150: The retry of a partly paid group commits after its deadline

Suspected by a model acting as an independent tester, and confirmed in an engine test. It was not reproduced on real processes, and is in no release.

## How it showed

A forced recovery lost a group whose first leg kept its credit. The retry's second leg reached its shard an hour after the deadline, and was paid. Every leg must be ready within `timeout_ms`.

## Cause

The first leg's timer is the group's, and an adopted first leg has none. `GroupCoordinator.findOutcome` ignores the deadline once a leg has completed. A late leg normally expires by itself, but not one that
[may have voted](F86-committed-group-is-aborted.md), which includes each remote leg whose deadline is at most 85 s after its shard's forced recovery. Such a leg votes late if it needs neither an approval nor another shard.

## Fix

A leg that starts after its deadline and votes at once sends an `AbortRequest` before its vote, as its timer would have if it had waited. A group that is committed, or whose lost commit another shard still shows, ignores the request.
Any other expires. Only level 4 starts such a leg.

Expiring every overdue retry at its coordinator was the alternative. That would also fail a retry whose legs were all ready in time, and whose reports were late.

## Cost

The retry stays partly paid, as `lost_in_recovery`, and its key is used. Its bank sends the expired legs again as transfers. That was already the result of a late leg on any other shard, and of a declined one.
A forced recovery gives up the atomicity of the groups that it loses, but not the timeout of a later request. If a further recovery discards the request with its channel, the late vote still counts.

## Tests

`CommittedGroupRecoveryTest.paysNoLegOfARetryThatStartsAfterTheDeadline` failed before. `commitsARetryWhoseLegWasReadyBeforeTheDeadline` guards the timely vote.
