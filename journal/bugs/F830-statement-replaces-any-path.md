# F830: A statement replaced a link, a pipe or a directory

Found by a model acting as an independent tester. `iso20022 statement --output` also made a private file readable, and a failed download deleted the previous file. This repeats F27.

## Cause

`Files.copy` with `REPLACE_EXISTING` deletes its target first.

## Fix

`PartialFile` moved from the export to the Java client, and both use it. It now also refuses a dangling link, which the export replaced. Only its owner can read a statement.

The same call copied the nodes' logs for `bench` and `verify`; `LocalCluster.copyLog` writes into the target instead. The reports and the history of `bench` already did that, and `backup`, `restore` and `init` refuse a used directory.

## Test

`IsoRequestTest`: `savesAPrivateStatementBehindALink`, `replacesNeitherADirectoryNorADanglingLink` and `keepsThePreviousFileIfTheStatementIsIncomplete`.
