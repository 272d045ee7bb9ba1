package io.sagaledger.ledger.table;

import com.carrotsearch.hppc.IntArrayList;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.LittleEndian;
import io.sagaledger.codec.Row;
import io.sagaledger.codec.SnapshotPart;
import java.util.Objects;

/** Stores byte strings as linked lists of rows, so that they add no objects to the heap. */
public final class BlobTable {
    /** The slot of the next row in the high half, and the length of the byte string in the low half. */
    private static final int HEADER = 0;

    private static final int DATA_COLUMN_COUNT = 3;
    private static final int BYTES_PER_ROW = DATA_COLUMN_COUNT * Long.BYTES;

    private final SlotTable rows = new SlotTable(1 + DATA_COLUMN_COUNT);

    /** Returns the heap that a byte string of {@code length} takes. */
    public static long getStoredBytes(int length) {
        return (long) getRowCount(length) * (Long.BYTES + BYTES_PER_ROW);
    }

    public long getAllocatedBytes() {
        return (long) rows.getAllocatedCount() * (Long.BYTES + BYTES_PER_ROW);
    }

    public int getLength(int handle) {
        Objects.checkIndex(handle, rows.getSlotLimit());
        return Objects.checkIndex(rows.peek(handle).getInt(HEADER), rows.getSlotLimit() * BYTES_PER_ROW);
    }

    /** Stores {@code bytes} and returns their handle. */
    public int add(byte[] bytes) {
        int nextSlot = SlotTable.NO_SLOT;
        int freeSlot = rows.getFirstFreeSlot();
        for (int start = (getRowCount(bytes.length) - 1) * BYTES_PER_ROW; start >= 0; start -= BYTES_PER_ROW) {
            int slot = freeSlot == SlotTable.NO_SLOT ? rows.appendSlot() : freeSlot;
            Row row = rows.get(slot);
            freeSlot = freeSlot == SlotTable.NO_SLOT ? SlotTable.NO_SLOT : row.getInt(HEADER);
            row.set(HEADER, ((long) nextSlot << Integer.SIZE) | bytes.length);
            for (int word = 0; word < DATA_COLUMN_COUNT; word++) {
                row.set(1 + word, readWord(bytes, start + word * Long.BYTES));
            }
            nextSlot = slot;
        }
        rows.setFirstFreeSlot(freeSlot);
        return nextSlot;
    }

    public byte[] get(int handle) {
        byte[] bytes = new byte[getLength(handle)];
        int slot = handle;
        for (int start = 0; start < bytes.length; start += BYTES_PER_ROW) {
            Row row = rows.peek(Objects.checkIndex(slot, rows.getSlotLimit()));
            for (int word = 0; word < DATA_COLUMN_COUNT; word++) {
                writeWord(bytes, start + word * Long.BYTES, row.get(1 + word));
            }
            slot = getNextSlot(row);
        }
        return bytes;
    }

    /** Bytes beyond the end of {@code bytes} count as 0. */
    private static long readWord(byte[] bytes, int offset) {
        if (offset + Long.BYTES <= bytes.length) {
            return LittleEndian.getLong(bytes, offset);
        }
        long word = 0;
        for (int index = bytes.length - 1; index >= offset; index--) {
            word = (word << Byte.SIZE) | Byte.toUnsignedLong(bytes[index]);
        }
        return word;
    }

    /** Omits the bytes beyond the end of {@code bytes}. */
    private static void writeWord(byte[] bytes, int offset, long word) {
        if (offset + Long.BYTES <= bytes.length) {
            LittleEndian.putLong(bytes, offset, word);
            return;
        }
        for (int index = offset; index < bytes.length; index++) {
            bytes[index] = (byte) (word >>> (Byte.SIZE * (index - offset)));
        }
    }

    /**
     * See {@link RowMap#prefetchRows}. Follows all lists one row at a time, so that their cache misses overlap, and empties {@code handles}.
     */
    public long prefetchBlobs(IntArrayList handles) {
        long sum = 0;
        while (!handles.isEmpty()) {
            sum += rows.prefetchRows(handles);
            int remainingCount = 0;
            for (int index = 0; index < handles.size(); index++) {
                int nextSlot = getNextSlot(rows.peek(handles.get(index)));
                if (nextSlot != SlotTable.NO_SLOT) {
                    handles.set(remainingCount++, nextSlot);
                }
            }
            handles.resize(remainingCount);
        }
        return sum;
    }

    public void remove(int handle) {
        if (handle == SlotTable.NO_SLOT) {
            return;
        }
        int freeSlot = rows.getFirstFreeSlot();
        int slot = handle;
        while (slot != SlotTable.NO_SLOT) {
            Row row = rows.get(slot);
            int nextSlot = getNextSlot(row);
            row.set(HEADER, freeSlot);
            for (int word = 0; word < DATA_COLUMN_COUNT; word++) {
                row.set(1 + word, 0);
            }
            freeSlot = slot;
            slot = nextSlot;
        }
        rows.setFirstFreeSlot(freeSlot);
    }

    public SnapshotPart takeSnapshot() {
        return rows.takeSnapshot();
    }

    public void restore(ChunkReader chunks) {
        rows.restore(chunks);
    }

    private static int getNextSlot(Row row) {
        return (int) (row.get(HEADER) >>> Integer.SIZE);
    }

    private static int getRowCount(int length) {
        return Math.max(1, Math.ceilDiv(length, BYTES_PER_ROW));
    }
}
