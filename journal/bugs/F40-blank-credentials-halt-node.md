# F40: Blank S3 credentials halted a node

It was found by a model acting as an independent tester. A node with empty values in its credentials file halted when it rebuilt a replica whose keys were archived.

## Cause

The SDK throws a `NullPointerException` for a blank key, which `S3ObjectStore` did not convert.

## Fix

Blank values count as absent. Every unchecked exception of a read, listing or deletion becomes an `IOException`.

## Test

`S3InputTest.reportsBlankCredentialsAsAFailedRequest` and `reportsAnUncheckedExceptionOfTheClientAsAFailedRequest`.
