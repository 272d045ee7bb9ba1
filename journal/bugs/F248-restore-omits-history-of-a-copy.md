# F248: A restore from a copy of the archive omits history that the copy has

Found by a model acting as an independent tester.

## How it showed

The operator had copied the archive. A mistaken `history_days` then deleted history in the original. `restore --archive COPY` exited with 0, and all 200 transfers of that range got 404. With the original renamed, all were found.

## Cause

`RestoredCatalog` took the highest deletion marker of all archives, and never looked for the segments in the one that the operator had named.

## Fix

The marker of the named archive counts if that archive lists every segment between the two markers. An incomplete copy is treated as before.

A model acting as an independent tester showed that a copy which is refreshed after the deletion also gets the marker, and is then treated as before. A marker precedes its deletion, so that copy looks like an archive in which the source is about to delete.
Ignoring the marker could leave a restored cluster with references to deleted objects. Only the operator knows that no source runs there, so [backup](../../docs/backup.md) says to delete the copy's markers.

## Tests

`RestoredHistoryTest.keepsTheHistoryOfACopyAfterTheSourceHasDeletedTheOriginal`, and `omitsDeletedHistoryThatAnIncompleteCopyLacks` for the unchanged case.
