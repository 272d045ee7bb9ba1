# F258: `restore --time` failed on a log object that it did not need

Suspected by a model acting as an independent tester, and shown in a unit test. If the time fell inside an unreadable late upload, the selection of the cut failed although the next object had the same entries.

## Cause

`ShardCatalog.scanCutNumber` read the object directly, without the skip that [F201](F201-late-upload-keeps-removed-key.md) added to the replay.

## Fix

It uses the replay's reader. That costs up to seven more reads per shard and base, which the reader prefetches.

## Tests

`ShardUploaderTest.selectsCutByTimeFromTheLogOfTheSuccessorIfALateUploadIsUnreadable`. `selectsNoEarlierCutByTimeIfTheOnlyCopyOfAnEntryIsUnreadable` checks that it skips nothing else.
