# F21: A lost history part of a base was not replaced

It was found by a model acting as an independent tester. Eleven minutes after the part `.history-0` was deleted, the backup was reported as current and did not restore.

## Cause

The periodic listing in `ShardUploader` only checked that the base had some checkpoint bytes.

## Fix

It reads the manifest and checks that each part is listed, as `archive status` does. A lost base also resets the recovery point. The cost is one more read per listing.

## Test

`ShardUploaderTest.replacesABaseWhoseHistoryPartIsLost`.
