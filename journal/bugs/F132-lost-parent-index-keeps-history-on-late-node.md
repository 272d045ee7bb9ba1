# F132: A lost index of a parent kept all history on a late node

Suspected by a model that read the code, and confirmed by the test below. The other nodes had dropped their history before the loss. The late one dropped neither that nor any later history.

## Cause

A node reads a sample of the root's index before it drops a segment. Lookups use the children's indexes if that of a parent is lost, and this check did not. Nothing uploads the index of released pages again.

## Fix

The check of a released segment descends like a lookup. A node still keeps a segment for which it can read no index. The check before a release is unchanged. There is no cost.

## Test

`TieredHistoryTest.dropsHistoryOnALateNodeOnceItCanReadTheIndexesBelowALostOneOfAParent`.
