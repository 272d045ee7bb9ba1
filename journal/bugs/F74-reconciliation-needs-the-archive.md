# F74: A reconciliation waits for the archive

Found by a model acting as an independent tester. It is still open: one of two causes is fixed, and both of its scripts still fail.

## How it showed

A forced recovery lost a debit while the archive was unreachable. The channels between the two shards stayed suspended, so new transfers stayed `crediting` and the audit got 503.

## Cause

A credit without a matching transfer can be the repetition of an earlier one, so the payer's shard looked its id up without a time bound. A lost id is in no local index, and
the lookup continued in the archive. The lookup of a lost group did the same.

## Fix

The payee's shard states with each credit how old its transfer can be: the credit's own time, or the start of a gap that ended at most 12 hours before it. The value
travels in a field that was 0, which still means no bound, so both releases understand each other. A group is looked up from the start of the window. Local history is always searched.

## The second cause (open)

The nodes' logs then showed failed reads of archived pages. A window starts at `findMinOffset`, which is the first page after the archived segments if little history has followed them. `ViewReader.visitRecords`
goes back by 512 offsets, because a frame from the previous page can have that offset, and that page is archived. `TieredHistoryTest.needsNoArchiveToVisitRecentRecords` is expected to fail. That the scripts fail
for this reason is inferred.

Going back only if the page does not start with a frame was tried and did not help, probably because a segment ends within a frame. The next attempt is a scan by time that starts at the page's first frame, which is right
only if a frame that crosses a segment's end has no record newer than that segment's time. Until then, payments between the two shards get 503, and resume when the archive returns.

## Cost and limits

The archive is still needed if the lost interval itself reaches into archived history. A repeated credit would be listed as a missing debit if its payer's shard was down for over 12 hours after the first
recovery, its transfer has left the nodes, and a second forced recovery follows the repetition at once.

## Tests

`LossTest.listsALostDebitWithoutTheArchive` and `GroupRecoveryTest.findsTheLegsOfALostGroupWithoutTheArchive`. A simulator scenario was tried first and dropped, because it stalled with the fix too.
