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

## Second attempt

The first fix was incomplete, as a model acting as an independent tester found. Segments that a base omits were merged after it, and the parent's `children` object was lost.
`archive status` and the metric checked the catalog in the base and reported a current cut. `restore` used only the later, logged catalog, and failed.

The catalog in the base, from `OmittedHistory.computeBaseCatalog`, now defines what a cut needs for all three. `restore` still tries the logged one first, because that can have
replaced lost segments, and falls back to the base's with a warning if an object is missing or damaged. An outage causes no fallback. The cost is a second verification of that shard's history in this case.

A lost object that only the logged catalog has, and whose pages have left the nodes, costs no cut until the next base. It is reported then, or earlier by the scrub.

The test is `RestoredHistoryTest.usesTheCatalogOfTheBaseIfALaterParentIsLost`.
