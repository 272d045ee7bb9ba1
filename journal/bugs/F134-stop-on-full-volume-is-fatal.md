# F134: A stop during the write of the feature level on a full volume was fatal

Suspected by a model that read the code, and confirmed by the test below. The node reported a fatal error, for which the process exits with 70. No data was at risk.

## Cause

A stop fails the writes that wait for space. That of the feature level bypassed the handler that ignores such failures. The handler also relied on the last poll of the free space, which ENOSPC need not match.

## Fix

The write uses that handler, which also asks whether the stop has failed a waiting write. There is no cost.

## Test

`FullVolumeNodeTest`.
