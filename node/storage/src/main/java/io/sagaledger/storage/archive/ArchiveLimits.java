package io.sagaledger.storage.archive;

/**
 * Bounds the heap of a node's one upload and of its reads from the archive.
 *
 * @param segmentKeyCount the number of keys at which an upload ends its segment
 * @param readCount how many reads may run at a time
 */
public record ArchiveLimits(int segmentKeyCount, int readCount) {
    private static final long MIB = 1 << 20;

    /** A merge has two copies of an index part, and a buffer for each child. */
    private static final long MIN_UPLOAD_BYTES = 20 * MIB;

    private static final long MAX_UPLOAD_BYTES = 40 * MIB;

    /** An entry of a sorted table, and two copies of its index entry. */
    private static final int BYTES_PER_KEY = 48;

    private static final long READ_AHEAD_BYTES_PER_READ = 2 * MIB;

    /** Two windows of pages, two copies of the next one, and a share of the read-ahead cache. */
    private static final long BYTES_PER_READ = 2 * MIB + READ_AHEAD_BYTES_PER_READ;

    private static final int MIN_READ_COUNT = 4;
    private static final int MAX_READ_COUNT = 32;

    public static final ArchiveLimits MAX = createForHeap(Long.MAX_VALUE);

    /** Returns the limits that use at most {@code heapBytes}, or the lowest ones, which use 36 MiB. */
    public static ArchiveLimits createForHeap(long heapBytes) {
        long uploadBytes = Math.clamp(heapBytes / 4, MIN_UPLOAD_BYTES, MAX_UPLOAD_BYTES);
        return new ArchiveLimits(
                (int) (uploadBytes / BYTES_PER_KEY),
                Math.clamp((heapBytes - uploadBytes) / BYTES_PER_READ, MIN_READ_COUNT, MAX_READ_COUNT));
    }

    public long getHeapBytes() {
        return (long) segmentKeyCount * BYTES_PER_KEY + readCount * BYTES_PER_READ;
    }

    long getReadAheadBytes() {
        return readCount * READ_AHEAD_BYTES_PER_READ;
    }
}
