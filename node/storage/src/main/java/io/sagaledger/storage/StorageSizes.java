package io.sagaledger.storage;

import io.sagaledger.storage.block.OpenBlock;

/**
 * The sizes of files, buffers and snapshot copies. All but {@code blockRecordCount} may differ between nodes and between starts.
 *
 * @param walBlockBytes the alignment of WAL writes, a multiple of 64
 * @param walInitialSegmentBytes the size of a WAL segment while the node is nearly idle
 * @param walSegmentBytes the size of a WAL segment under load
 * @param historySegmentBytes the size at which a history segment is closed
 * @param historyBufferBytes the unit in which history is written
 * @param syncIntervalBytes how much a background writer writes between two syncs of a file
 * @param cachedDescriptorCount how many history and index files a node keeps open while it does not use them
 * @param recentKeyCount how many keys an in-memory table of a shard takes; at most 65,536
 * @param tablesPerRun how many full tables are written together, if they fit in half of {@code indexCacheBytes}
 * @param largeRunKeyCount the size from which an index run is written on the bulk queue
 * @param sealedRunKeyCount the size from which an index run gets a compact filter and is no longer merged
 * @param indexCacheBytes the limit on the heap that a node uses for the filters and block indexes of runs
 * @param copyChunkBytes the unit in which a snapshot is copied
 * @param copyWindowBytes the limit on the bytes that a node has requested and not yet written
 * @param copyBytesPerSecond the limit on the rate at which a node requests snapshot data
 * @param scrubBytesPerSecond the rate at which each replica rereads its files
 * @param scrubPauseSeconds the pause before each pass over a replica's files
 * @param blockRecordCount the most records of a history block. It determines offsets, so only a simulation lowers it, on all nodes.
 */
public record StorageSizes(
        int walBlockBytes,
        int walInitialSegmentBytes,
        int walSegmentBytes,
        int historySegmentBytes,
        int historyBufferBytes,
        int syncIntervalBytes,
        int cachedDescriptorCount,
        int recentKeyCount,
        int tablesPerRun,
        int largeRunKeyCount,
        int sealedRunKeyCount,
        long indexCacheBytes,
        int copyChunkBytes,
        int copyWindowBytes,
        long copyBytesPerSecond,
        int scrubBytesPerSecond,
        int scrubPauseSeconds,
        int blockRecordCount) {
    private static final int KIB = 1 << 10;
    private static final int MIB = 1 << 20;
    private static final int DEFAULT_CACHED_DESCRIPTOR_COUNT = 128;

    public static final StorageSizes DEFAULT = createDefault(1 << 16, 256 * MIB);

    /** Sizes at which a few hundred records exercise segment reuse, index merges and chunked copies. */
    public static final StorageSizes SMALL = createSmall(OpenBlock.MAX_RECORD_COUNT);

    public static StorageSizes createSmall(int blockRecordCount) {
        return new StorageSizes(
                64,
                4 * KIB,
                16 * KIB,
                4 * KIB,
                2 * KIB,
                2 * KIB,
                4,
                4,
                2,
                128,
                512,
                8 * KIB,
                KIB,
                64 * KIB,
                4L * MIB,
                8 * KIB,
                5,
                blockRecordCount);
    }

    /** Shrinks each replica's table of recent keys, whose 24 bytes per key take at most a sixteenth of {@code heapBytesPerReplica}. */
    public static StorageSizes createForHeap(
            long heapBytesPerReplica, long indexCacheBytes, int cachedDescriptorCount) {
        return create(
                Integer.highestOneBit(Math.clamp(heapBytesPerReplica / 16 / 24, 1 << 12, DEFAULT.recentKeyCount())),
                indexCacheBytes,
                cachedDescriptorCount);
    }

    public static StorageSizes createDefault(int recentKeyCount, long indexCacheBytes) {
        return create(recentKeyCount, indexCacheBytes, DEFAULT_CACHED_DESCRIPTOR_COUNT);
    }

    private static StorageSizes create(int recentKeyCount, long indexCacheBytes, int cachedDescriptorCount) {
        return new StorageSizes(
                4 * KIB,
                MIB,
                16 * MIB,
                256 * MIB,
                256 * KIB,
                2 * MIB,
                cachedDescriptorCount,
                recentKeyCount,
                8,
                1 << 22,
                1 << 25,
                indexCacheBytes,
                256 * KIB,
                24 * MIB,
                150L * MIB,
                256 * KIB,
                600,
                OpenBlock.MAX_RECORD_COUNT);
    }
}
