# K28: A long queue of archived reads is reported as an unavailable archive

Found by the [soak test](../soak.md).

## How it showed

The final check asked for about 100,000 archived keys within a minute or two, and lookups got 424 `archive_unavailable` although the store answered.

## Cause

`ArchiveReads` had one kind of failure. A read that timed out in the queue, or exceeded its participant's limit, got the error of a broken
archive, which does not make a client slow down and retry. One that left the queue just before its timeout was also logged as a failure of the store.

## Fix

Such a read gets 429 `overloaded`, if it ran for less than half of its 10 s and the archive answered another read meanwhile. Otherwise the store
hangs, and the 424 stays. The rate of archived reads is unchanged, and the soak test was not repeated.

## Test

`TieredHistoryTest.reportsALongQueueAsOverloadUnlessTheArchiveHangs`
