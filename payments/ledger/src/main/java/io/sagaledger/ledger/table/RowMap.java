package io.sagaledger.ledger.table;

import com.carrotsearch.hppc.LongArrayList;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.Row;
import io.sagaledger.codec.SnapshotPart;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of fixed-width rows whose first column is a non-zero key.
 *
 * <p>Rows are stored in the buckets, so a lookup touches one memory region. Each page is an independent linear-probing
 * table, so growth rehashes only one page, and can afford small steps that keep the load factor between 0.7 and 0.85.
 * The bucket order depends on the insertion order and is not part of the replicated state.
 */
public final class RowMap {
    public static final int KEY_COLUMN = 0;

    private static final int MAX_LOAD_PERCENT = 85;
    private static final int GROWTH_PERCENT = 20;
    private static final int MIN_GROWTH_ROWS = 4;

    /** A page shrinks below this fraction of its capacity, so that the heap follows the row count. */
    private static final int SHRINK_DIVISOR = 4;

    private static final int PREFETCHED_BUCKET_COUNT = 4;

    /** These limit the buckets that an invalid snapshot can allocate. A page with more rows grows as they are restored. */
    private static final int MAX_RESTORED_PAGE_CAPACITY = 1 << 14;

    private static final int MAX_RESTORED_SMALL_TABLE_CAPACITY = 128 * MAX_RESTORED_PAGE_CAPACITY;

    private final int columnCount;
    private final PageDirectory pages;
    /** Kept outside the pages, so that computing a bucket's address does not wait for the page header's cache line. */
    private final int[] capacities;

    private final int[] sizes;
    private int size;

    /** Creates an empty table; {@code pageCount} is a power of two. */
    public RowMap(int columnCount, int pageCount) {
        this.columnCount = columnCount;
        pages = new PageDirectory(pageCount);
        capacities = new int[pageCount];
        sizes = new int[pageCount];
    }

    public int size() {
        return size;
    }

    int getCapacity() {
        return Arrays.stream(capacities).sum();
    }

    public @Nullable Row findRow(long key) {
        long hash = hashKey(key);
        int pageIndex = getPageIndex(hash);
        int capacity = capacities[pageIndex];
        if (capacity == 0) {
            return null;
        }
        long[] page = pages.getPage(pageIndex);
        int offset = findOffset(page, capacity, hash, key);
        return page[offset] == 0 ? null : new Row(page, offset);
    }

    /** Returns the row of {@code key}. The other columns of a new row are 0. */
    public Row findOrInsert(long key) {
        if (key == 0) {
            throw new IllegalArgumentException("key=0 is reserved for empty buckets");
        }
        long hash = hashKey(key);
        int pageIndex = getPageIndex(hash);
        if (100L * (sizes[pageIndex] + 1) > (long) MAX_LOAD_PERCENT * capacities[pageIndex]) {
            int capacity = capacities[pageIndex];
            resizePage(pageIndex, capacity + Math.max(MIN_GROWTH_ROWS, capacity * GROWTH_PERCENT / 100));
        }
        long[] page = pages.getPage(pageIndex);
        int offset = findOffset(page, capacities[pageIndex], hash, key);
        if (page[offset] == 0) {
            page[offset] = key;
            sizes[pageIndex]++;
            size++;
        }
        return new Row(page, offset);
    }

    public void remove(long key) {
        long hash = hashKey(key);
        int pageIndex = getPageIndex(hash);
        if (sizes[pageIndex] == 0) {
            return;
        }
        long[] page = pages.getPage(pageIndex);
        int offset = findOffset(page, capacities[pageIndex], hash, key);
        if (page[offset] != 0) {
            deleteBucket(page, capacities[pageIndex], offset);
            sizes[pageIndex]--;
            size--;
            if (capacities[pageIndex] > SHRINK_DIVISOR * (sizes[pageIndex] + MIN_GROWTH_ROWS)) {
                resizePage(pageIndex, 2 * (sizes[pageIndex] + MIN_GROWTH_ROWS));
            }
        }
    }

    /**
     * Reads the probe sequences of {@code keys}, a few buckets of every key per round. Within a loop nothing branches on what
     * is read, so the cache misses overlap. The caller stores the meaningless result, so that the compiler keeps the reads.
     */
    public long prefetchRows(LongArrayList keys) {
        long[] pendingKeys = keys.toArray();
        int[] pageIndexes = new int[pendingKeys.length];
        int[] offsets = new int[pendingKeys.length];
        long sum = 0;
        for (int index = 0; index < pendingKeys.length; index++) {
            long hash = hashKey(pendingKeys[index]);
            pageIndexes[index] = getPageIndex(hash);
            offsets[index] = getHomeOffset(hash, capacities[pageIndexes[index]]);
            sum += pages.prefetchEntry(pageIndexes[index]);
        }
        for (int count = pendingKeys.length;
                count > 1;
                count = advanceProbes(pendingKeys, pageIndexes, offsets, count)) {
            for (int index = 0; index < count; index++) {
                int end = getPrefetchEnd(pageIndexes[index], offsets[index]);
                sum += end == 0 ? 0 : pages.prefetchRange(pageIndexes[index], offsets[index], end - 1);
            }
        }
        return sum;
    }

    /** Keeps the probes that continue past their prefetched buckets, moves them there, and returns their number. */
    private int advanceProbes(long[] keys, int[] pageIndexes, int[] offsets, int count) {
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            int offset = offsets[index];
            int end = getPrefetchEnd(pageIndexes[index], offset);
            if (end == 0) {
                continue;
            }
            long[] page = pages.getPage(pageIndexes[index]);
            while (offset < end && page[offset] != keys[index] && page[offset] != 0) {
                offset += columnCount;
            }
            if (offset == end) {
                keys[keptCount] = keys[index];
                pageIndexes[keptCount] = pageIndexes[index];
                offsets[keptCount++] = end == page.length ? 0 : end;
            }
        }
        return keptCount;
    }

    private int getPrefetchEnd(int pageIndex, int offset) {
        return Math.min(offset + PREFETCHED_BUCKET_COUNT * columnCount, capacities[pageIndex] * columnCount);
    }

    /** Visits the rows in an unspecified order. */
    public void forEachRow(Consumer<Row> action) {
        for (int pageIndex = 0; pageIndex < sizes.length; pageIndex++) {
            if (sizes[pageIndex] == 0) {
                continue;
            }
            long[] page = pages.getPage(pageIndex);
            for (int offset = 0; offset < page.length; offset += columnCount) {
                if (page[offset] != 0) {
                    action.accept(new Row(page, offset));
                }
            }
        }
    }

    /** Captures the rows for a traversal. */
    public TableSnapshot captureRows() {
        return pages.takeSnapshot(columnCount, size, true);
    }

    public SnapshotPart takeSnapshot() {
        return SnapshotPart.concatenateParts(SnapshotPart.encodeItem(this::writeCapacities), captureRows());
    }

    /** Loads a snapshot into this empty table. */
    public void restore(ChunkReader chunks) {
        readCapacities(chunks.beginItem());
        TableSnapshot.readRows(chunks, columnCount, values -> {
            Row row = findOrInsert(values[KEY_COLUMN]);
            for (int column = 1; column < columnCount; column++) {
                row.set(column, values[column]);
            }
        });
    }

    // Rows are restored in hash order, which takes quadratic time in a page that has yet to grow.
    private void writeCapacities(ByteWriter writer) {
        writer.writeVarLong(
                Arrays.stream(capacities).filter(capacity -> capacity > 0).count());
        for (int pageIndex = 0; pageIndex < capacities.length; pageIndex++) {
            if (capacities[pageIndex] > 0) {
                writer.writeVarLong(pageIndex);
                writer.writeVarLong(capacities[pageIndex]);
            }
        }
    }

    /** A snapshot can have more pages than this table. Pages whose indexes have the same low bits then merge. */
    private void readCapacities(ByteReader reader) {
        int maxCapacity = Math.max(MAX_RESTORED_PAGE_CAPACITY, MAX_RESTORED_SMALL_TABLE_CAPACITY / capacities.length);
        long[] totals = new long[capacities.length];
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            totals[getPageIndex(reader.readVarInt())] += reader.readVarInt();
        }
        for (int pageIndex = 0; pageIndex < totals.length; pageIndex++) {
            if (totals[pageIndex] > 0) {
                resizePage(pageIndex, (int) Math.min(totals[pageIndex], maxCapacity));
            }
        }
    }

    /** Returns the offset of the bucket with {@code key}, or of the empty bucket that ends its probe sequence. */
    private int findOffset(long[] page, int capacity, long hash, long key) {
        int offset = getHomeOffset(hash, capacity);
        while (page[offset] != key && page[offset] != 0) {
            offset = getNextOffset(page, offset);
        }
        return offset;
    }

    /** Backward-shift deletion: moves up each later row whose probe sequence crosses the gap. */
    private void deleteBucket(long[] page, int capacity, int deletedOffset) {
        int gap = deletedOffset;
        for (int offset = getNextOffset(page, gap); page[offset] != 0; offset = getNextOffset(page, offset)) {
            int home = getHomeOffset(hashKey(page[offset]), capacity);
            boolean homeIsAfterGap = gap < offset ? home > gap && home <= offset : home > gap || home <= offset;
            if (!homeIsAfterGap) {
                System.arraycopy(page, offset, page, gap, columnCount);
                gap = offset;
            }
        }
        Arrays.fill(page, gap, gap + columnCount, 0);
    }

    private void resizePage(int pageIndex, int capacity) {
        long[] resized = new long[capacity * columnCount];
        if (sizes[pageIndex] > 0) {
            long[] page = pages.getPage(pageIndex);
            for (int offset = 0; offset < page.length; offset += columnCount) {
                long key = page[offset];
                if (key != 0) {
                    System.arraycopy(
                            page, offset, resized, findOffset(resized, capacity, hashKey(key), key), columnCount);
                }
            }
        }
        pages.setPage(pageIndex, resized);
        capacities[pageIndex] = capacity;
    }

    private int getNextOffset(long[] page, int offset) {
        int next = offset + columnCount;
        return next == page.length ? 0 : next;
    }

    private int getHomeOffset(long hash, int capacity) {
        return (int) Math.unsignedMultiplyHigh(hash, capacity) * columnCount;
    }

    private int getPageIndex(long hash) {
        return (int) hash & (capacities.length - 1);
    }

    /** The SplitMix64 finalizer. The sharding hash would not do: the keys of one shard share its high bits. */
    private static long hashKey(long key) {
        long hash = (key ^ (key >>> 30)) * 0xBF58476D1CE4E5B9L;
        hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
        return hash ^ (hash >>> 31);
    }
}
