# F193: A range inside `history_days` is reported as truncated on an idle, archived shard

Found by a model acting as an independent tester.

**How it showed.** Once, at feature level 4, an export of a range that began 3 hours inside `history_days` had `truncated` set. No record of that range had been deleted.

**Cause.** A range is complete if the first retained record precedes it, or if the time of the last deleted segment does. After an idle period only the second holds. A replica kept just the time of the last
segment that had left its disk, so it forgot that of the deleted one as soon as a later segment was released to the archive.

**Fix.** `HistoryState.dropSegmentEndsBefore` also keeps the segment end at the archive's first page. If that end is gone before the segment expires, the uploader already waits until the next record has expired too,
and that record is then the proof.

**Cost.** One more element in a checkpoint's list of segment ends, whose format is unchanged. A time that a replica has already forgotten does not return, so the false flag stays there until the first retained record precedes the range.

**Test.** `SegmentTimeTest.keepsTheTimeOfADeletedSegmentAfterLaterOnesLeaveTheNodes`, with a restart and with a snapshot. Both failed without the fix.
