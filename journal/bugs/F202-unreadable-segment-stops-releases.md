# F202: An unreadable segment was not uploaded again

Found by a model acting as an independent tester. An unreleased segment failed its reads with EIO. No later history left the nodes, and the uploader changed 43 times in 150 s.

## Cause

Every read error other than a missing object or a failed verification counted as an outage, and the release was retried without a limit.

## Fix

The diagnosis of [F200](F200-unreadable-log-object-gets-no-base.md) reports the segment as damaged, so the uploader discards it and uploads it again. The same applies to the history's scrub and to merges.

## Test

`ArchiveSelectionTest.uploadsAnUnreadableSegmentAgainAndReleasesIt`.
