# F74: A reconciliation waits for the archive

Found by a model acting as an independent tester.

## How it showed

A forced recovery lost a debit while the archive was unreachable. The channels between the two shards stayed suspended, so new transfers stayed `crediting` and the audit got 503.

## Cause

A credit without a matching transfer can be the repetition of an earlier one, so the payer's shard looked its id up without a time bound. A lost id is in no local index, and
the lookup continued in the archive. The lookup of a lost group did the same.

## Fix

The payee's shard states with each credit how old its transfer can be: the credit's own time, or the start of a gap that ended at most 12 hours before it. The value
travels in a field that was 0, which still means no bound, so both releases understand each other. A group is looked up from the start of the window. Local history is always searched.

## The second cause

A window started at `findMinOffset`, which is the first page after the archived segments if little history has followed them. `ViewReader.visitRecords`
went back by 512 offsets, because a frame from the previous page can have that offset, and that page was archived.

Going back only if the page does not start with a frame did not help alone, because a segment ends within a frame. A scan by time now starts at the page's first frame (`findScanOffset`). That is right because
a segment is dated after the frame that crosses its end has been stored. Exports and statements from a time use the same search. Both scripts pass.

## Cost and limits

The archive is still needed if the lost interval itself reaches into archived history. A repeated credit would be listed as a missing debit if its payer's shard was down for over 12 hours after the first
recovery, its transfer has left the nodes, and a second forced recovery follows the repetition at once.

## Tests

`TieredHistoryTest.needsNoArchiveToVisitRecentRecords`, `LossTest.listsALostDebitWithoutTheArchive` and `GroupRecoveryTest.findsTheLegsOfALostGroupWithoutTheArchive`. A simulator scenario was tried first and dropped, because it stalled with the fix too.
