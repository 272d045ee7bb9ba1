package io.sagaledger.storage.snapshotcopy;

/** Data of a shard that a peer can read. {@code checkpointId} is 0 except for {@link Kind#STATE}. */
record Resource(int shard, Kind kind, long checkpointId) {
    enum Kind {
        /** The id and metadata of the latest checkpoint, whatever range is requested. */
        OFFER,
        /** The stored state chunks of an offered checkpoint. */
        STATE,
        /** The history pages, which are identical on all replicas. */
        HISTORY
    }
}
