# K2: A keyed restriction at a full disk share is applied twice

Found by the developers, who had chosen it in [account controls](../account-controls.md#a-full-disk-share).

**Symptom.** With its disk share full, a bank froze an account with a key and reopened it. The freeze's retry froze it again.

**Cause.** `FencedWrites` applied a restriction beyond the share without storing its key, so that keys could not fill the disk.

**Fix.** From level 4, the key is stored, within a reserve of 1 MiB per participant and shard for one to two hours: over 5,000 UUIDs. Beyond
that, a keyed restriction gets 429 `capacity_exceeded` and has no effect. One without a key, and the operator's, always pass.

**Cost.** A participant can add up to 1 MiB per hour to a full shard, and its keyed freeze can be refused after that.

**Tests.** `FencedWriteTest.appliesAKeyedRestrictionOnceWhenTheParticipantsDiskShareIsFull` and `boundsTheKeysOfRestrictionsBeyondTheDiskShare`.
