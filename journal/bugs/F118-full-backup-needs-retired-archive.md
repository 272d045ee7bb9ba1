# F118: A full backup could not be restored after its archive was retired

It was found by a model acting as an independent tester. After a full backup, `archive_url` was changed, the objects were copied as documented, and the old archive was deleted.
`restore --backup` failed with "archive object ... is missing".

## Cause

A full backup knows only the archives that existed when it was taken, and `restore` refused `--archive` together with `--backup`.

## Fix

With `--backup`, `--archive` names the present archive. It is read first and becomes the new cluster's `archive_url`. The error for missing history names the backup's URL and that option.
Only a cut of the continuous backup proves that an archive needs no key, so a full backup that refers to archived history still needs `--key-file`. There is no cost.

## Test

`TieredHistoryClusterTest.servesArchivedHistoryBeforeAndAfterARestore` restores from a URL that the backup does not have.
That test failed at times for another reason: it expected 424 for a deleted segment from a node whose scan had cached it. It now checks that before the first scan.
