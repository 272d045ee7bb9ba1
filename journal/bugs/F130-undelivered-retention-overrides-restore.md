# F130: An undelivered change overrode the retention of a restore

Suspected by a model that read the code, and confirmed by the test below. A `PUT /v1/retention` with an `archive_url` was in flight at the cut. After `restore --archive`, the account shards used that URL, and the control shard the one of the command.

## Cause

`restore` replaces the retention in each shard's state, and the control shard's outbox still had the change, which the account shards applied afterwards. Whole settings in an outbox would also have reset the time of the restore.

## Fix

If an account shard has not confirmed the latest settings, `restore` appends the control shard's restored settings to its outboxes. That is an existing message, so no feature level is needed.
A shard that gets the two messages in separate log entries has the source's value in between.

## Test

`DetachedStateTest.keepsTheRestoredRetentionAfterAnUndeliveredChange`.
