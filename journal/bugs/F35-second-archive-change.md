# F35: A second change of the archive made history unreadable

It was found by a model acting as an independent tester. Archive A was retired by copying it to B. After a later change to C, reads got 424 and `restore` failed.

## Cause

`ShardObjects` tried only the current URL and the one of the upload.

## Fix

It then tries all other locations of the catalog. The catalog keeps every location instead of the last eight, in the same format. A missing object costs one more request per former archive.

## Test

`TieredHistoryTest.readsFromACopyAfterAnotherChangeOfTheArchive` and `RestoredHistoryTest.findsHistoryThatWasCopiedToAnArchiveThatIsNoLongerCurrent`.
