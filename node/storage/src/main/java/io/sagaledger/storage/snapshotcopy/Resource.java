package io.sagaledger.storage.snapshotcopy;

import io.sagaledger.storage.wire.ResourceKind;

/**
 * Data of a shard that a peer can read.
 *
 * @param checkpointId for {@link ResourceKind#HISTORY}, the last term of the requested history instead; 0 for {@link ResourceKind#OFFER}
 */
record Resource(int shard, ResourceKind kind, long checkpointId) {}
