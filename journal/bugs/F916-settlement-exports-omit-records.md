# F916: Consecutive exports of settlements omitted records

Found by a model acting as an independent tester. On a host whose clock was 1.9 s fast, a tenth of the settlements were in no file.

## Cause

The command filters a list by time, so no read waited for the end of the range.

## Fix

It first exports an empty range at that time from every shard, which waits as every other export does. A range in the list's request would need a new field, which 0.5.0 cannot decode. The cost is one read per shard.

## Test

`OperatorCommandsTest.exportsSettlementsOnlyOnceTheirRangeHasEnded`.
