# F36: `archive reencrypt` as root made an archive unreadable

It was found by a model acting as an independent tester. The rewritten files belonged to root and had mode 600, so unprivileged nodes answered 424. Without root, the command ended at `lost+found`.

## Cause

`DirectoryObjectStore` replaces an object by a new file, and it entered every directory.

## Fix

A replacement gets the owner and group of the replaced file, or fails. Listings skip directories whose names cannot be part of a key.

## Test

`DirectoryObjectStoreTest.keepsTheOwnerOfAReplacedObject`, which needs root, and `listsOnlyKeysAndFillsItsPage`.
