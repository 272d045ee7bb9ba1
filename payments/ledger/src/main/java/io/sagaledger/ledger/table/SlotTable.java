package io.sagaledger.ledger.table;

import com.carrotsearch.hppc.IntArrayList;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.Row;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Rows with stable positive indexes, called slots. Freed slots are reused last in, first out, and a snapshot preserves
 * that order, so every replica allocates the same slots.
 *
 * <p>A free row is 0 except for its first column, which links the free list. Row 0 is the head of that list.
 */
public final class SlotTable {
    public static final int NO_SLOT = 0;

    private static final int NEXT_FREE = 0;

    private final RowList rows;
    private final int columnCount;

    public SlotTable(int columnCount) {
        this.columnCount = columnCount;
        rows = new RowList(columnCount);
    }

    /** Returns a number above every slot in use. Only {@link #trimSlots} lowers it. */
    public int getSlotLimit() {
        return rows.size();
    }

    /** Returns the number of slots that are in use or free. */
    public int getAllocatedCount() {
        return Math.max(0, rows.size() - 1);
    }

    public Row get(int slot) {
        return rows.get(slot);
    }

    /** Returns a row that the caller must not modify. Unlike {@link #get}, it copies no page for a snapshot. */
    public Row peek(int slot) {
        return rows.peekRow(slot);
    }

    /** See {@link RowMap#prefetchRows}. */
    public long prefetchRows(IntArrayList slots) {
        return rows.prefetchRows(slots.buffer, slots.size());
    }

    /** Returns a slot whose columns are 0. */
    public int allocateSlot() {
        int slot = getFirstFreeSlot();
        if (slot == NO_SLOT) {
            return appendSlot();
        }
        Row row = rows.get(slot);
        setFirstFreeSlot(row.getInt(NEXT_FREE));
        row.set(NEXT_FREE, 0);
        return slot;
    }

    /** Allocates a slot above all others. */
    int appendSlot() {
        if (rows.size() == 0) {
            rows.appendRow();
        }
        return rows.appendRow();
    }

    public void freeSlot(int slot) {
        Row head = rows.get(NO_SLOT);
        Row row = rows.get(slot);
        for (int column = 0; column < columnCount; column++) {
            row.set(column, 0);
        }
        row.set(NEXT_FREE, head.get(NEXT_FREE));
        head.set(NEXT_FREE, slot);
    }

    /** Returns the slot that is allocated next, or {@link #NO_SLOT} if the table must grow. The first column of a free row has the one after it. */
    int getFirstFreeSlot() {
        return rows.size() == 0 ? NO_SLOT : rows.peekRow(NO_SLOT).getInt(NEXT_FREE);
    }

    /** Lets a caller allocate or free many slots with one change of the list's head. */
    void setFirstFreeSlot(int slot) {
        rows.get(NO_SLOT).set(NEXT_FREE, slot);
    }

    /** Drops the free slots above the last used one, and makes the lowest free slots the next to be reused, so that high ones drain. */
    public void trimSlots(Predicate<Row> isFree) {
        int slotLimit = rows.size();
        while (slotLimit > 1 && isFree.test(rows.get(slotLimit - 1))) {
            slotLimit--;
        }
        rows.truncateRows(slotLimit);
        int nextFreeSlot = NO_SLOT;
        for (int slot = slotLimit - 1; slot >= NO_SLOT; slot--) {
            Row row = rows.get(slot);
            if (slot == NO_SLOT || isFree.test(row)) {
                row.set(NEXT_FREE, nextFreeSlot);
                nextFreeSlot = slot;
            }
        }
    }

    /** Scans all rows, the free ones included. */
    public TableScan startScan(Consumer<Row> action) {
        return rows.startScan(action);
    }

    /** Captures all rows, the free ones included. */
    public TableSnapshot takeSnapshot() {
        return rows.takeSnapshot();
    }

    public void restore(ChunkReader chunks) {
        rows.restore(chunks);
    }

    /** See {@link RowList#restore(ChunkReader, int, BiConsumer)}. */
    public void restore(ChunkReader chunks, int storedColumnCount, BiConsumer<Row, long[]> converter) {
        rows.restore(chunks, storedColumnCount, converter);
    }
}
