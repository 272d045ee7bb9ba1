# F201: An upload that outlasted a key rotation kept the old key

Found by a model acting as an independent tester. An uploader was paused from before step 2 of the rotation until after step 3. After step 4, `restore` failed on its log object while `archive status` printed a current cut. Bases and history segments use the same code.

## Cause

The key was selected at the start of an upload, and `archive reencrypt` sees only finished ones. `restore` also required the late object although the next uploader had stored the same entries.

## Fix

- `EncryptedObjectStore` reads the key file again after each upload, and repeats the upload if the first line has changed. That costs one read of the file.
- An upload to a directory that has timed out no longer renames its file, because no caller remains to repeat it.
- `restore` and `archive status` skip an unreadable log object if the next one has its entries. That covers a node that stops between the upload and its repetition.

## What remains

A rename or an S3 request that its node has abandoned can still take effect after step 3. If it replaces an object that a retry stored under the same name, that object has the old key until the scrub finds it. Meanwhile `restore` fails, although `archive status` prints a current cut. A test shows this with a store that delays the upload; it was not run on a real cluster.

## Test

`EncryptedObjectStoreTest.repeatsAnUploadThatOutlastsAKeyRotation`, `TimeLimitedStoreTest.endsATimedOutUploadAtItsNextProgress` and `ShardUploaderTest.readsTheLogOfTheSuccessorIfALateUploadIsUnreadable`.
`ShardUploaderTest.readsTheLogIfAnAbandonedUploadTakesEffectAfterAKeyRotation` is expected to fail.
