# F206: An outage counted as a loss after an archive was retired

Suspected from the code by a model acting as an independent tester, and confirmed by the test below. With the objects moved to the current archive, its outage was reported as a missing object. That could raise `archive_lost_objects`, or abandon a merge.

## Cause

If no archive delivered an object, `ShardObjects` threw the error of the one to which it was first written.

## Fix

If that one lacks the object and the current archive did not answer, it throws the latter's error. An unreachable former archive still does not prevent the report of a loss, because it can be retired.

## Test

`ArchiveSelectionTest.reportsNoLossDuringAnOutageOfTheArchiveThatHasTheCopies`.
