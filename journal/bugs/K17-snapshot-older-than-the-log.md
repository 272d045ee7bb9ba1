# K17: A snapshot that is older than the start of the log

Admitted in [recovery.md](../recovery.md). It could not be reproduced, and nothing was changed.

## The claim

A replica that installs such a snapshot votes, but applies nothing until a peer writes a newer checkpoint.

## What was tried

- The branch of `EntryDelivery.deliverEntries` that handles this state was made to throw. No simulator seed of 300 reached it, and those use the real storage.
- `SnapshotInstaller` refuses an offer that is not beyond the applied index, which `SnapshotCopyTest.refusesCheckpointThatIsAbsentOrNotAhead` checks. The log is compacted only up to a checkpoint of applied
  entries, and a start discards a log that begins after its checkpoint. So an installed snapshot is always beyond the log's start.

Only the storage of the consensus module's own tests installs any checkpoint that it is offered. The branch stays, because consensus does not rely on that refusal.
