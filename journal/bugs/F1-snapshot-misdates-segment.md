# F1: A snapshot's history is dated at the replica's departure

Found by a model acting as an independent tester.

## How it showed

With an archive, a site returned after 50 hours and installed a snapshot. Then 200 of 200 retries paid twice. With `history_days` 2,
transfers of the last minutes were deleted at all five sites. After an absence of two minutes, an export had 0 of 8,000 rows.

## Cause

`HistoryLog.adoptState` took the snapshot's pages and kept the replica's old log time. The next `advanceTime` crossed a seal period and
ended the segment with that old time. Key expiry, deletion, the search by time and the lookup of refund totals all take a segment's time as
an upper bound of its records. The wrong time then spread: to peers in snapshots, to backups, and to the archive's catalog with the upload.
As the uploader, the replica also raised the catalog's first page to its own, which deleted the history everywhere.

## Fix

- `adoptState` takes the snapshot's time before anything can seal.
- Stored times are checked against records, in `TimeBounds`. Records are in log order, so the first one after a segment bounds all of
  that segment. A replica raises its segment times to that bound when it opens and when it installs a snapshot. The uploader checks the bound
  before it releases a segment or expires its keys or pages, and `restore` before it omits keys.
- `MissingPageGuard` makes a replica that lacks unexpired, unreleased pages yield the uploads to another. All replicas lack such pages after
  the retention is lengthened, so the owner continues if nobody offers during 60 s in which it reaches the archive.

No stored byte changes its format. The costs are one read of 14 KiB per hourly file at startup (2,160 per shard with 90 days of local history),
up to one archive read per expiring segment, and the 60 s above. Keys and history that 0.3.0 has already dropped do not return.

## A time that is too late

A model acting as an independent tester noticed from the code that the correction also raises right times. For a retained segment that only delays
its expiry and widens searches. For the last deleted one, it made an idle period after it count as deleted: `TimeSearch.isRetainedFrom` then gives a false
`truncated` for a range that starts in that period, and a 404 for the refund of a transfer credited in the first millisecond after it.
It takes a segment whose next record with a time follows the idle period, and a restart or a snapshot.

Only a release that has corrected the times writes a checkpoint of level 4, so `Checkpoint.readCorrectedHistory` leaves such a checkpoint as it is. That also ends the reads at startup.

The 404 is fixed at every level. A refund total enters the history a minute or more after the credit, so `RefundQueries` needs only the records after the credit's millisecond, and a raised time never
exceeds that of the first retained record.

The false `truncated` remains before level 4, and no rule on the stored data removes it. Take a last deleted segment with time t, and a first retained record at r > t. Either nothing happened between
t and r, or 0.3.0 dated a snapshot at t and deleted records up to r. Both leave the same files, and trusting t in the second case makes an export omit rows silently. Peers are no proof either, because snapshots copy
the wrong time. A segment that is still retained at the upgrade is unaffected, because its raised time also delays its deletion. A marker for "corrected" would help only clusters that stay unfinalized
for longer than `history_days`, and is what level 4 already is.
A model acting as an independent reviewer checked this argument against the code.

## Rejected

A running maximum of the stored times is still too low. The next segment's time is no bound either, because a replica that installs a
snapshot from one with a wrong time adds a second one after it.

## Tests

`SnapshotRetentionScenarioTest` simulates the absence and the return. It needs production file sizes: with the simulator's files of 4 KiB and
seals every second, it passed without the fix. `SegmentTimeTest` and `RestoredHistoryTest` start from wrong stored times and from an owner that
has deleted too much. `SegmentTimeTest.keepsTheTimeOfADeletedSegmentThatPrecedesAnIdlePeriod` covers the time that is too late, at the storage interface, and its variant `BeforeLevel4` is expected to fail.
`RefundTotalTest.reportsTheTotalOfATransferWhoseCreditIsAmongTheFirstRetainedRecords` covers the 404.

On real processes, 0.3.0 ran the absence with `key_hours` 72 and so stored the wrong time. After an upgrade, `key_hours` 24 and `history_days` 2 left 200 of 200
recent transfers readable at every site, and their retries returned them. Without the upgrade, none was left.

## Since 0.5.0

Level 5 activates at the first start, so the false `truncated` needs a checkpoint of level 3 or lower, which is read only during that upgrade.
