package io.sagaledger.storage.block;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.replica.machine.HistoryRecord;
import java.util.Arrays;

/**
 * The newest records of a history, which are not yet encoded. It is full after the same record on every replica, so the limits are part of
 * the format. Records are only appended until {@link #clear}. Belongs to the worker thread.
 */
public final class OpenBlock {
    /** Less than the payload of a page, so that a block starts in the page of each of its offsets or in the previous one. */
    public static final int MAX_RECORD_COUNT = 512;

    private static final int FULL_VALUE_COUNT = 8_000;
    private static final int FULL_CONTENT_BYTES = 8_192;

    /** For each record, its shape and then its columns. */
    private long[] values;

    /** For each record, the index of its first column in {@code values}, and above that of its content in {@code contents}. */
    private long[] starts;

    private final ByteWriter contents;
    private int valueCount;
    private int size;

    /** The first {@code size} records of a block. Any thread may read them until the block is cleared. */
    public record Prefix(long[] values, long[] starts, byte[] contents, int size) implements BlockRecords {
        @Override
        public int getRowType(int index) {
            return Shapes.getRowType(getShape(index));
        }

        @Override
        public boolean isIndexed(int index) {
            return Shapes.isIndexed(getShape(index));
        }

        @Override
        public HistoryRecord readRecord(int index) {
            return Shapes.createRecord(getShape(index), values, getValueStart(index), contents, getContentStart(index));
        }

        @Override
        public long readColumn(int index, int column) {
            return values[getValueStart(index) + Shapes.FIRST_ROW_COLUMN + column];
        }

        long getShape(int index) {
            return values[getValueStart(index) - 1];
        }

        int getValueStart(int index) {
            return (int) starts[index];
        }

        int getContentStart(int index) {
            return (int) (starts[index] >>> Integer.SIZE);
        }
    }

    private OpenBlock(int recordCapacity, int valueCapacity, int contentCapacity) {
        starts = new long[recordCapacity];
        values = new long[valueCapacity];
        contents = new ByteWriter(contentCapacity);
    }

    /** Returns the block for which {@link #toByteArray} gave {@code bytes}. */
    public static OpenBlock fromByteArray(byte[] bytes) {
        OpenBlock block = new OpenBlock(0, 0, 0);
        if (bytes.length > 0) {
            StoredBlock stored = StoredBlock.open(bytes);
            for (int index = 0; index < stored.size(); index++) {
                HistoryRecord record = stored.readRecord(index);
                ByteReader content = record.content();
                block.contents.writeRaw(content.getArray(), content.getPosition(), content.getRemaining());
                block.addColumns(
                        Shapes.createShape(record.rowType(), record.row().length, record.indexed()),
                        record.keyHash(),
                        record.row(),
                        content.getRemaining());
            }
        }
        return block;
    }

    /** Returns no bytes for an empty block. */
    public byte[] toByteArray(BlockEncoder encoder) {
        return size == 0 ? new byte[0] : encoder.encodeBlock(getPrefix()).toByteArray();
    }

    /** Returns an empty block that shares no memory with this one, and has room for slightly more records. */
    public OpenBlock createSuccessor() {
        return new OpenBlock(Math.min(MAX_RECORD_COUNT, size * 5 / 4), valueCount * 5 / 4, contents.size() * 9 / 8);
    }

    public int size() {
        return size;
    }

    public boolean isFull() {
        return size == MAX_RECORD_COUNT || valueCount >= FULL_VALUE_COUNT || contents.size() >= FULL_CONTENT_BYTES;
    }

    public Prefix getPrefix() {
        return new Prefix(values, starts, contents.getArray(), size);
    }

    public void addRecord(
            boolean indexed, long keyHash, int rowType, long[] row, int rowWidth, byte[] content, int contentLength) {
        if (contentLength > 0) {
            contents.writeRaw(content, 0, contentLength);
        }
        addColumns(Shapes.createShape(rowType, rowWidth, indexed), keyHash, row, contentLength);
    }

    private void addColumns(long shape, long keyHash, long[] row, int contentLength) {
        int start = valueCount + 1;
        valueCount = start + Shapes.getColumnCount(shape);
        if (valueCount > values.length) {
            values = Arrays.copyOf(values, valueCount * 3 / 2);
        }
        if (size == starts.length) {
            starts = Arrays.copyOf(starts, Math.min(MAX_RECORD_COUNT, 2 * size + 1));
        }
        values[start - 1] = shape;
        values[start + Shapes.CONTENT_LENGTH_COLUMN] = contentLength;
        values[start + Shapes.KEY_HASH_COLUMN] = keyHash;
        int rowStart = start + Shapes.FIRST_ROW_COLUMN;
        System.arraycopy(row, 0, values, rowStart, valueCount - rowStart);
        starts[size++] = ((long) (contents.size() - contentLength) << Integer.SIZE) | start;
    }

    public void clear() {
        contents.clear();
        valueCount = 0;
        size = 0;
    }
}
