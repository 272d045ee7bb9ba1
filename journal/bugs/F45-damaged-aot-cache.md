# F45: A damaged ahead-of-time cache crashed the node

Found by a model acting as an independent tester. One zeroed page in the cache, or one flipped bit in its class list, prevented the start.

## Cause

By default the JVM maps the cache without checking its checksums. The class list was read as strict UTF-8.

## Fix

Nodes start with `-XX:+VerifySharedSpaces`, and so do the commands, whose class archive had the same flaw. The list is read as Latin-1, so damage only names a missing class.
The cost is one checksum pass over the cache at each start.

## Test

`DistributionIT.nodeStartsWithCorruptCache` and `nodeUsesTrainedCacheUntilJarChanges`, and `LauncherIT.readSucceedsWithDamagedClassArchive`.
