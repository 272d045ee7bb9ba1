package io.sagaledger.server;

import io.sagaledger.storage.StorageSizes;

/**
 * Divides a node's heap, so that no mix of requests exhausts it.
 *
 * @param replicaCount the replicas that the node hosts when the shards are spread evenly
 */
public record HeapPlan(long maxHeapBytes, int replicaCount) {
    private static final long MEBIBYTE = 1 << 20;

    /** Threads, connections, buffers and snapshot copies. */
    private static final long FIXED_BYTES = 160 * MEBIBYTE;

    /** A replica's table of recent keys, and its history and channel buffers. */
    private static final long BYTES_PER_REPLICA = 2 * MEBIBYTE;

    private static final long MAX_YOUNG_BYTES = 384 * MEBIBYTE;
    private static final int MIN_RECENT_KEY_COUNT = 4_096;

    /** Returns the heap for the replicas' tables and logs. */
    public long getReplicaBytes() {
        long youngBytes = Math.min(MAX_YOUNG_BYTES, maxHeapBytes / 8);
        return Math.max(maxHeapBytes / 4, maxHeapBytes - youngBytes - FIXED_BYTES - replicaCount * BYTES_PER_REPLICA);
    }

    /** Returns how much checkpointed log each replica may keep for peers that lag. */
    public long getRetainedLogBytes() {
        return getReplicaBytes() / 10 / replicaCount;
    }

    /** Returns the capacity of a replica's table of recent keys. Its 24 bytes per key take at most a sixteenth of the heap. */
    public int getRecentKeyCount() {
        return Integer.highestOneBit(Math.clamp(
                maxHeapBytes / 16 / replicaCount / 24, MIN_RECENT_KEY_COUNT, StorageSizes.DEFAULT.recentKeyCount()));
    }

    public long getIndexCacheBytes() {
        return getReplicaBytes() / 8;
    }
}
