# F47: `--authority retire` removed an operator's authority

Found by a model acting as an independent tester. Its common name was "sagaledger production CA".

## Cause

Every name that started with "sagaledger " counted as generated.

## Fix

Only the two generated forms count: the prefix with a cluster id, or with a creation time. A list of generated fingerprints would not know the authorities of existing clusters.

## Test

`AuthorityFilesTest.changeOfAuthorityIsRepeatableAndKeepsForeignAuthorities`, whose foreign authority now has that name.
