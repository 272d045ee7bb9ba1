package io.sagaledger.ledger.table;

import com.carrotsearch.hppc.LongArrayList;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.Row;
import io.sagaledger.codec.SnapshotPart;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A table of fixed-width rows whose first column is a non-zero key. The rows are contiguous, and a {@link SlotIndex} finds them. A new
 * row is appended, and a snapshot keeps their order.
 */
public final class RowMap {
    public static final int KEY_COLUMN = 0;

    private static final int INDEX_SEGMENT_COUNT = 16;
    private static final int MAX_INDEX_LOAD_PERCENT = 75;
    /** The rows are freed below this fraction of their capacity, so that the heap follows the row count. */
    private static final int SHRINK_DIVISOR = 4;
    /** Clients choose the keys, so a known hash function would let them choose collisions. */
    private static final long HASH_SEED = ThreadLocalRandom.current().nextLong();

    private final int columnCount;
    private RowList rows;
    /** A slot is the index of its row plus 1. */
    private final SlotIndex index = new SlotIndex(INDEX_SEGMENT_COUNT, MAX_INDEX_LOAD_PERCENT);

    private long lastKey;
    private int lastSlot;

    /** The keys of the last {@link #prefetchRows}, and the probable index of each one's row. Lookups mostly follow in this order. */
    private long[] prefetchedKeys = {};

    private int[] guessedRowIndexes = {};
    private int prefetchedCount;
    private int nextPrefetchedPosition;

    public RowMap(int columnCount) {
        this.columnCount = columnCount;
        rows = new RowList(columnCount);
    }

    public int size() {
        return rows.size();
    }

    int getCapacity() {
        return Math.max(rows.getCapacity(), index.getCapacity());
    }

    public @Nullable Row findRow(long key) {
        int slot = findSlot(key);
        return slot == SlotTable.NO_SLOT ? null : getRow(slot);
    }

    /** Returns the index of the row of {@code key}, or -1. */
    public int findRowIndex(long key) {
        int slot = findSlot(key);
        return slot == SlotTable.NO_SLOT ? -1 : slot - 1;
    }

    /** Returns the row of {@code key}. The other columns of a new row are 0. */
    public Row findOrInsert(long key) {
        if (key == 0) {
            throw new IllegalArgumentException("key=0 is reserved");
        }
        if (findSlot(key) == SlotTable.NO_SLOT) {
            lastSlot = rows.appendRow() + 1;
            getRow(lastSlot).set(KEY_COLUMN, key);
            index.add(hashKey(key), lastSlot);
        }
        return getRow(lastSlot);
    }

    /** Removes the row of {@code key}, if there is one. The last row replaces it. */
    public void remove(long key) {
        int slot = findSlot(key);
        if (slot == SlotTable.NO_SLOT) {
            return;
        }
        lastSlot = SlotTable.NO_SLOT;
        index.remove(hashKey(key), slot);
        Row removed = getRow(slot);
        Row last = getRow(size());
        if (slot != size()) {
            index.remove(hashKey(last.get(KEY_COLUMN)), size());
            index.add(hashKey(last.get(KEY_COLUMN)), slot);
        }
        for (int column = 0; column < columnCount; column++) {
            removed.set(column, last.get(column));
            last.set(column, 0);
        }
        rows.removeLast();
        if (rows.getCapacity() > SHRINK_DIVISOR * (size() + RowList.INITIAL_PAGE_ROWS)) {
            rows.truncateRows(size());
        }
    }

    /**
     * Reads the buckets of {@code keys}, and then their rows. Within those loops nothing branches on what is read, so the cache misses
     * overlap. The caller stores the meaningless result, so that the compiler keeps the reads.
     */
    public long prefetchRows(LongArrayList keys) {
        int count = keys.size();
        if (count > prefetchedKeys.length) {
            prefetchedKeys = new long[2 * count];
            guessedRowIndexes = new int[2 * count];
        }
        prefetchedCount = count;
        nextPrefetchedPosition = 0;
        int[] values = guessedRowIndexes;
        for (int position = 0; position < count; position++) {
            prefetchedKeys[position] = keys.get(position);
            values[position] = hashKey(keys.get(position));
        }
        long sum = 0;
        for (int position = 0; position < count; position++) {
            sum += index.prefetchBuckets(values[position]);
        }
        for (int position = 0; position < count; position++) {
            values[position] = Math.max(0, index.guessSlot(values[position]) - 1);
        }
        return sum + rows.prefetchRows(values, count);
    }

    /** Visits the rows in an unspecified order. */
    public void forEachRow(Consumer<Row> action) {
        for (int rowIndex = 0; rowIndex < size(); rowIndex++) {
            action.accept(rows.get(rowIndex));
        }
    }

    /** Returns the row at {@code rowIndex}, which the caller must not modify. */
    public Row peekRow(int rowIndex) {
        return rows.peekRow(rowIndex);
    }

    /** Orders the rows by key. The index keeps its buckets, because rebuilding it takes longer than the sort. */
    public void sortRows() {
        long[] keys = new long[size()];
        Arrays.setAll(keys, rowIndex -> peekRow(rowIndex).get(KEY_COLUMN));
        Arrays.sort(keys);
        int[] oldSlots = new int[keys.length];
        Arrays.setAll(oldSlots, position -> probeIndex(keys[position]));
        RowList sorted = new RowList(columnCount);
        int[] newSlots = new int[keys.length + 1];
        long[] values = new long[columnCount];
        for (int oldSlot : oldSlots) {
            peekRow(oldSlot - 1).copyTo(values, columnCount);
            sorted.get(sorted.appendRow()).copyFrom(values);
            newSlots[oldSlot] = sorted.size();
        }
        rows = sorted;
        index.replaceSlots(newSlots);
        lastSlot = newSlots[lastSlot];
    }

    public TableScan startScan(Consumer<Row> action) {
        return rows.startScan(action);
    }

    /** The rows follow a list of page capacities, which only levels 1 and 2 fill. */
    public SnapshotPart takeSnapshot() {
        return SnapshotPart.concatenateParts(
                SnapshotPart.encodeItem(writer -> writer.writeVarLong(0)), rows.takeSnapshot());
    }

    /** Loads a snapshot into this empty table. */
    public void restore(ChunkReader chunks) {
        chunks.beginItem().readList(page -> page.readVarLong() + page.readVarLong());
        rows.restore(chunks);
        // A separate loop over an index of the final size takes a quarter of the time, because its cache misses
        // overlap.
        int[] tags = new int[size()];
        for (int rowIndex = 0; rowIndex < tags.length; rowIndex++) {
            tags[rowIndex] = hashKey(rows.peekValue(rowIndex, KEY_COLUMN));
        }
        index.addConsecutiveSlots(tags);
        lastSlot = probeIndex(lastKey);
    }

    /** Remembers its result, because the authorization and each step of a command look up the same account. */
    private int findSlot(long key) {
        if (nextPrefetchedPosition < prefetchedCount && prefetchedKeys[nextPrefetchedPosition] == key) {
            // A second probe would repeat the mispredicted branches of the first. The row's key proves the guess.
            int rowIndex = guessedRowIndexes[nextPrefetchedPosition++];
            lastKey = key;
            lastSlot =
                    rowIndex < size() && rows.peekValue(rowIndex, KEY_COLUMN) == key ? rowIndex + 1 : probeIndex(key);
        } else if (key != lastKey) {
            lastKey = key;
            lastSlot = probeIndex(key);
        }
        return lastSlot;
    }

    private int probeIndex(long key) {
        int tag = hashKey(key);
        for (int position = index.findPosition(tag);
                position != SlotIndex.NO_POSITION;
                position = index.findNextPosition(tag, position)) {
            int slot = index.getSlot(tag, position);
            if (rows.peekValue(slot - 1, KEY_COLUMN) == key) {
                return slot;
            }
        }
        return SlotTable.NO_SLOT;
    }

    private Row getRow(int slot) {
        return rows.get(slot - 1);
    }

    /** The SplitMix64 finalizer. */
    private static int hashKey(long key) {
        long hash = key ^ HASH_SEED;
        hash = (hash ^ (hash >>> 30)) * 0xBF58476D1CE4E5B9L;
        hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
        return (int) (hash >>> Integer.SIZE);
    }
}
