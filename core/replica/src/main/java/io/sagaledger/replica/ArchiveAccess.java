package io.sagaledger.replica;

/** How well a node reaches the archive of a shard, from worst to best. */
public enum ArchiveAccess {
    /** No archive is set, or the node's store is not known to be that of the shard's other nodes. The node must not upload. */
    NONE,
    UNREACHABLE,
    /** The store answers, but a recent request failed. */
    UNRELIABLE,
    HEALTHY;

    public boolean isBetterThan(ArchiveAccess other) {
        return compareTo(other) > 0;
    }
}
