# F257: Reads got 424 just after a segment expired

Found by a model acting as an independent tester, in 2 of 27,468 requests of one run with `history_days`. One was an export of an unexpired range, whose retry succeeded. Three targeted runs did not repeat it;
a storage test with a lagging replica does.

## Cause

The uploader deleted a segment as soon as it had applied the catalog that omits it. Reads in progress and lagging replicas still used the previous catalog, and a search by time or key also reads older segments.

## Fix

Objects are deleted one to two minutes after their expiry. Each replica counts that time by itself, so a change of the uploader does not shorten it, and a restart begins it again.

A replica that lags by over a minute, as in a site that is cut off but reaches the archive, can still answer 424 until it catches up. Asking every replica first would let one absent site stop all deletion.

A model acting as an independent tester showed that a node which started with a fast clock then waited for that false time before any deletion. The start of the delay is now never after the present (`deletesExpiredObjectsAfterAStartWithAFastClock`).

## Test

`TieredHistoryTest.keepsExpiredObjectsForAMinuteForALaggingReplica`; `keepsExpiredObjectsForAReplicaThatLagsForMinutes` is expected to fail. The other storage tests run without the delay, so that those which expect an object to survive still reach the deletion.
