# F108: A hung retired archive hid the copy of its history

Suspected from the code by a model acting as an independent tester, and confirmed on a real cluster with two mock S3 endpoints: every read got 424 during 117 s.

## Cause

History was written to A and copied to B, and C is current. Each read tried C, then A, then B. If A's endpoint hangs, it takes longer to fail than the 10 s that a read may wait, so every read got 424.

## Fix

A node tries last the archives that did not answer their latest read. Any fixed order has the same fault for another archive. The cost is that reads fail until the first request to the hung endpoint has timed out, once per process. On the real cluster they got 200 after 40 s.

## Test

`ArchiveSelectionTest.readsACopyBeforeARetiredArchiveThatHasNotAnswered`.

## Regression

A model acting as an independent tester found that one failed read left the current archive last for ever, because no read reached it while the retired one answered. When that hung later, reads got 424 for 21 s.
The node's periodic probe of the current archive now clears the failure. A rehearsal does not probe its read-only archive, so there only a read does.
The test is `ArchiveSelectionTest.readsTheCurrentArchiveFirstAgainOnceItsProbeSucceeds`.
