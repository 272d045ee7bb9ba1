# F20: A backup that `restore` could not use was reported

It was found by a model acting as an independent tester. `archive status` and `backup_age_seconds` reported a current cut after an archive was emptied as documented, and after its mount was absent for 15 s. `restore` failed in both cases.

## Cause

A base omits the history that the catalog calls uploaded, and nothing but the daily scrub checked that. And a node relied on its last probe, up to 10 s old, so it wrote log objects
to the empty mount point, where the next mount hid them.

## Fix

- `RestoredCatalog.checkObjectsExist` applies the rules of `restore` to a listing. `archive status` calls it for the cut's bases, and `BaseHistoryMonitor` for the newest base every 5 minutes.
  A cut counts for the metric only after that check. If it fails, new bases follow at doubling intervals.
- The uploader of the history checks its segments with unexpired keys when it starts and every 5 minutes, and uploads missing ones again.
- A restore needs no segment after those that its base omits, even if the source has released it, because the replay recreates its pages.
- `MonitoredStore` lists the markers before and after each upload to a directory.

The cost is two directory listings per upload, and a few listings and reads per shard every 5 minutes. `archive status` replays the control shard, for `key_hours`, if a base omits history.

## Test

`TieredHistoryTest.uploadsUnexpiredKeysAgainSoonAfterTheArchiveWasEmptied`, `ShardUploaderTest.reportsNoCutUntilABaseHasItsArchivedHistory`,
`ContinuousBackupTest.reportsNoCutThatLacksAnObject` and `MonitoredStoreTest.writesNothingToADirectoryThatWasUnmountedAfterTheLastProbe`.
