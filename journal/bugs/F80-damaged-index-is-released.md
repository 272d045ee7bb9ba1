# F80: The nodes dropped history whose archived index was damaged

It was found by a model acting as an independent tester. One bit of a segment's index changed before its release. All nodes deleted their copies, and about a sixth of the reads by id got 424.

## Cause

`CatalogUpdate.releaseSegments` verified all pages of a segment, but only one block of its root's index.

## Fix

It also verifies the segment's whole index, which is about a tenth of the size of its pages. The index of a parent can have gigabytes, so it is not verified at each release. Instead a lookup that finds it
missing or damaged reads the indexes of the children.

## Test

`TieredHistoryTest.uploadsAgainASegmentWhoseIndexIsDamagedBeforeItsRelease` and `usesTheIndexesOfTheChildrenIfThatOfAParentIsLost`.
