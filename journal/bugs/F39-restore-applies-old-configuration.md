# F39: A restore applied an outdated configuration

It was found by a model acting as an independent tester. `limits` and `approval_hosts` were changed, and a later cut was restored without them.

## Cause

The configuration is in the manifest of the control shard's base, which can be a day old.

## Fix

An uploader of the control shard whose configuration differs from that of the newest base uploads a new base, and no log before it. No format changes.
The cost is a cut that falls between its start and that base, which is not restorable.

## Test

`ShardUploaderTest.combinesNoLaterCutWithAnOutdatedConfiguration`.
