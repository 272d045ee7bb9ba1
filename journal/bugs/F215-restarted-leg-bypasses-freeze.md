# F215: A restarted leg debits an account that was frozen before the commit

Found by a model acting as an independent tester, in two of two runs on real processes. It was a regression of [F86's third attempt](F86-committed-group-is-aborted.md) and is in no release.

## How it showed

A forced recovery lost a whole leg that had voted. The operator froze its payer and got 200. Only then did a bank approve the other leg. The group completed, and the frozen account paid.

## Cause

The recovered shard knew no leg of that account, so it confirmed the freeze at once. The coordinator did not know of the recovery yet, and committed on the lost vote. The restarted leg ignored the freeze, assuming that it had followed the commit.

## Fix

A restarted leg is again refused for the operator's freeze or closure, and for a suspension. It still ignores a limit, the capacity and the participant's own status, none of which stops a leg that has voted.

| Option | Why not |
|---|---|
| Confirm a freeze only once every shard has reconciled | Any shard can be the coordinator, so one unavailable shard would block all freezes, which is [F85](F85-unreconciled-peer-delays-timers.md). |
| Let the coordinator refuse the lost vote | The freeze can be confirmed before it learns of the recovery. |
| Compare the times of the commit and the freeze | They come from two log times, whose margin of 60 s exceeds a group's timeout. |

## Cost

The group still commits, and ends partly paid as `lost_in_recovery`. So does one whose commit really preceded the freeze. Both are open under F86.

## Tests

`CommittedGroupRecoveryTest.doesNotDebitAPayerThatTheOperatorRestrictedBeforeTheCommit` failed before, for a freeze, a closure and a suspension. In one run of the tester's case on real processes, the frozen account kept its balance.
