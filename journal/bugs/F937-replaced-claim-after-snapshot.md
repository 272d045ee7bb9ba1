# F937: A replica returned a replaced claim after installing a snapshot

It was a lead of a model acting as an independent tester. A test of the store showed it: the newest record of a key had version 2, and `findRecentRecords` returned version 1. It was not shown on processes. An owner in that state could replace one claim twice.

## Cause

The search for recent records also reads the index table before the newest. After an installation, that table precedes the installed runs until it has been written. Its records are still in memory if the snapshot ends on the same page.

## Fix

The search ignores tables from before the last installation.

## Test

`SnapshotCopyTest.findsNoRecentRecordThatAnInstalledOneHasReplaced`.
