# F833: A restarted node copies the settings for each shard

Found by a model acting as an independent tester.

## Symptom

With 11 MB of settings that change a few times per second, a killed node with 60 shards and 512 MiB of heap never became ready.

## Cause

Each checkpoint has the settings of its time. `SettingsCache` shared only equal ones, so 60 versions took 60 copies. It also shared a change only between replicas with the same instance, so those
copies never merged, and each replica computed every later change itself.

## Fix

- Loaded settings become the differences from the cached version that is nearest, in the same persistent maps.
- A replica whose change gives settings that equal the cached ones continues with those.
- A change of a participant keeps the index of id ranges unless its ranges change. Each sign-off had rewritten 100 entries, which the cache's 4,096 versions retained.

The version that was loaded last would be a simpler base. It was rejected by reasoning: while banks are being added, the checkpoints differ widely, and each large one after a small one would be a full copy.

The reproducer's node is ready after 16 s. Cost: one comparison of the whole settings per loaded checkpoint and one per merge, under the cache's lock.

## Tests

`SharedSettingsTest`, of which two tests failed before the fix.
