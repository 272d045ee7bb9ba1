# F849: After a forced recovery, one unavailable shard or archive stopped all writes

It was found by a model acting as an independent tester. With the archive unmounted during a forced recovery, a hold within one shard was not released 35 s after its deadline, and a freeze got 503.

## Cause

a6929df7 made `ReconciliationGuard` block every write and timer until all peers have reported, assuming that they do so soon. That undid the fix of [F85](F85-unreconciled-peer-delays-timers.md), and inverted four tests.

## Fix

The guard again asks the machine which writes depend on an awaited peer, and lets apply defer the dependent timers. Apply had kept that logic, so the fix needs no feature level.

A plain revert would have admitted the writes that 0.5.0 and 0.6.0 added while everything was blocked. `UnreconciledSagas` now classifies them:

| Write | Waits for |
|---|---|
| A return or an accept inside `ExecuteMessage` | The same peer as without that wrapper |
| A claim, its resolution, a stored rejection, a transfer with a transaction id | All awaited peers, because any of them can have the holder of a [lost claim](F844-lost-claim-lets-id-pay-twice.md) or a surviving credit |
| A transfer with an alias | All awaited peers, because its earlier attempt can have resolved the alias to any shard |

A timeout on the wait was rejected, because it would compensate credited transfers ([F23](F23-credited-transfer-is-compensated.md)).

## Cost and limits

Payments with a transaction id or an alias, and so all of ISO 20022, still get 503 while one shard or the archive is unavailable after a forced recovery. A hold to an awaited shard still outlives its deadline.
A shard whose owner runs 0.5.0 blocks as before.

## Tests

`ReconciliationGuardTest.blocksNoTimerThatTheMachineDefersForAnAwaitedPeer` failed before the fix. `AwaitedWriteTest` has the table above. `DeferredAbortScenarioTest` and `ForcedRecoveryScenarioTest` again have their assertions from before a6929df7.
