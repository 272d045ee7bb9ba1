# F191: A node within its state limit runs out of heap when it installs a snapshot

Found by a model acting as an independent tester.

**How it showed.** With `-Xmx768m` and one shard at 86% of `sagaledger_state_limit_bytes`, a node was away for 17 s. It needed a snapshot, and exited with
`OutOfMemoryError`, again at every restart. After a wipe it installed the same snapshot.

**Cause.** `SnapshotInstaller` restored the peer's tables while `ShardReplica` still held its own. The memory plan has room for one copy.

**Fix.** The installer first does every step that can fail and be repeated: the copies, their verification and the key index. The replica then frees its
machine (`Restorer.releaseState`), and only then are the new tables restored. Meanwhile the replica reports its last statistics and keeps its share of the state limit. Each replica does
this, so simultaneous installations hold no shard twice. A rebuilt or moved replica starts empty, and a restart loads only one checkpoint.

**Cost.** A verified copy that cannot be restored now stops the node, which restarts from its own checkpoint. The restoration occupies the node's checkpoint queue.

**Limit.** Until its own installation, a replica keeps its old tables. If one shard shrank and another grew by most of the state limit during the absence, the old tables
of the first and the new ones of the second can still coincide. This follows from the code, and was not run.

**Tests.** `SnapshotInstallationTest`, and `SnapshotCopyTest.releasesOldStateOnlyBeforeARestorationThatWillBeCommitted`.
