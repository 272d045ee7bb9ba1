# F43: SIGTERM truncated the response of a batch

Found by a model acting as an independent tester. All 30,000 lines were paid, but the slowly reading client got about 18,000 results.

## Cause

The graceful stop waited for operations, and not for their responses.

## Fix

It also waits, within the same timeout, until no connection has unsent bytes or an unfinished response to a complete request. Event streams and batches that are still
arriving do not delay it. The cost: a client that reads nothing delays the stop by that whole timeout.

## Test

`NodeTest.deliversEveryResultOfASlowlyReadBatchBeforeGracefulStopEnds`.
