# F34: One foreign object stopped the backup

It was found by a model acting as an independent tester. A directory object from an S3 copy tool, or a file named `0~`, in `nodes/` ended the uploads of all sites.

## Cause

The stores listed names that they refused to read, with an unchecked exception that ended each probe. The deletions of the backup and of the history had the same fault, and also deleted
foreign objects with valid names. One that sorted last hid all later uploads from the scrub.

## Fix

The stores omit names that are not keys, before they apply the limit of a page. Deletions and the scrub skip keys that do not have their own form.

## Test

`listsOnlyKeysAndFillsItsPage` in `DirectoryObjectStoreTest` and `S3InputTest`, `deletesNoForeignObject` in `ShardUploaderTest` and `TieredHistoryTest`, and
`ShardUploaderTest.scrubFollowsUploadsThatSortBeforeAForeignObject`.
