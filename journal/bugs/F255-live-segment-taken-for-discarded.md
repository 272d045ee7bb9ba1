# F255: After a forced recovery, a key rotation could skip a live segment

Suspected by a model acting as an independent tester, and shown in unit tests only. `archive reencrypt` ignored every error of such a segment, and the check of former archives ignored its key.
The removal of the old key would then have made it unreadable. The fix of [F167](F167-replaced-segment-blocks-key-rotation.md) caused this, so no release has it.

## Cause

A segment counted as discarded if one of a higher catalog version started no later. A forced recovery takes the catalog back, so a lost upload can have a higher version than the live one that follows it.
It can also undo a discard.

## Fix

The other segment must not be of an earlier epoch. No name shows that a discard was undone, so the command also skips a segment only if it cannot read it to its end.
That costs one more read of each segment that it would have skipped.

A segment whose discard was undone is still skipped if it is damaged, or if two reads of it fail between successful listings.

## Tests

`ArchiveReencryptionTest.skipsNoIntactSegment`, and the case of an earlier epoch in `skipsADamagedSegmentOnlyIfItWasReplaced`.
