# F150: The retry of a partly paid group commits after its deadline

Suspected by a model acting as an independent tester, and confirmed in an engine test. It is open, and was not reproduced on real processes.

## How it showed

A forced recovery lost a group whose first leg kept its credit. The retry's second leg reached its shard an hour after the deadline, and was paid. Every leg must be ready within `timeout_ms`.

## Cause

The first leg's timer is the group's, and an adopted first leg has none. `GroupCoordinator.findOutcome` ignores the deadline once a leg has completed. A late leg normally expires by itself, but not one that
[may have voted](F86-committed-group-is-aborted.md), which includes each remote leg whose deadline is at most 85 s after its shard's forced recovery. Such a leg votes late if it needs neither an approval nor another shard.

## Why it is open

A fix is possible and was not built: the coordinator can expire an overdue group that started after its latest recovery. But one leg is already paid, so the group would end partly paid with its key bound,
whereas the late commit pays all legs. No outcome keeps both promises. No leg is paid twice or without its approvals.

## Test

`CommittedGroupRecoveryTest.paysNoLegOfARetryThatStartsAfterTheDeadline` is expected to fail.
