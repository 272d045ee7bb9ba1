# F201: An upload that outlasted a key rotation kept the old key

Found by a model acting as an independent tester. An uploader was paused from before step 2 of the rotation until after step 3. After step 4, `restore` failed on its log object while `archive status` printed a current cut. Bases and history segments use the same code.

## Cause

The key was selected at the start of an upload, and `archive reencrypt` sees only finished ones. `restore` also required the late object although the next uploader had stored the same entries.

## Fix

- `EncryptedObjectStore` reads the key file again after each upload, and repeats the upload if the first line has changed. That costs one read of the file.
- An upload to a directory that has timed out no longer renames its file, because no caller remains to repeat it.
- `restore` and `archive status` skip an unreadable log object if the next one has its entries. That covers a node that stops between the upload and its repetition.

## Second attempt

A rename or an S3 request that its node has abandoned can still take effect after step 3, and replace the object that a retry stored under the same name. The scrub has usually passed that object, so `restore` failed for up to a day while `archive status` printed a current cut.

- When a line leaves a node's key file, `KeyRemovalMonitor` makes each of its uploaders write a base. Every upload with the old key began before step 2 ended, so no cut after that base needs its object, whenever it arrives. A faster scrub would only have shortened the failure.
- `archive status` reads the log objects that `restore` replays, with the same code.

The cost is one base per shard and rotation, and a read of the key file per second. `archive status` downloads the log since each base, which is up to 5,760 objects per shard at the default interval.

On a real cluster, a log object was replaced by its copy with the old key between steps 3 and 4. Ten seconds later, both commands succeeded for the newest cut, and both failed for a cut before the new base. Before the fix, `archive status` passed and `restore` failed for both cuts.

## What remains

The cuts from the replaced object to the next base need the old key. `archive status` reports that, and `archive reencrypt` with the old key repairs it.
A model acting as an independent tester showed the same for a segment of history, which later bases need too: `archive status` passed and `restore` failed. The command now reads one page of each segment with unexpired keys.
Every cut within `key_hours` needs the old key until the scrub has replaced that segment or `archive reencrypt` has run, and `backup_age_seconds` does not show it.
A node that restarts during step 4 does not notice the removal. Its scrub then starts again at the newest base, and finds an object that has arrived by then; a later one waits for the daily pass.

Preventing the replacement was rejected. A log object's name has no field for a random id, and 0.3.0 must read it. Conditional uploads need hard links or `If-None-Match`, which not every supported store has, and a late object under a name of its own can still be the one that the chain selects.

## Test

`EncryptedObjectStoreTest.repeatsAnUploadThatOutlastsAKeyRotation`, `TimeLimitedStoreTest.endsATimedOutUploadAtItsNextProgress` and `ShardUploaderTest.readsTheLogOfTheSuccessorIfALateUploadIsUnreadable`.
`BackupRepairTest.needsNoLogObjectThatPrecedesTheRemovalOfAKey` and `ContinuousBackupTest.reportsNoCutThatNeedsAnObjectWithARemovedKey` cover the second attempt.
`ShardUploaderTest.readsTheLogIfAnAbandonedUploadTakesEffectAfterAKeyRotation` is expected to fail.
