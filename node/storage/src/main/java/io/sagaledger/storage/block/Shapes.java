package io.sagaledger.storage.block;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.RowBatch;
import io.sagaledger.replica.machine.HistoryRecord;
import java.util.Arrays;

/**
 * A shape is the row type, the width and the indexed flag of a record, in one number. The records of a shape have the same columns: the
 * length of the content, the key hash, and then the row.
 */
final class Shapes {
    static final int CONTENT_LENGTH_COLUMN = 0;
    static final int KEY_HASH_COLUMN = 1;
    static final int FIRST_ROW_COLUMN = 2;
    static final int MAX_ROW_WIDTH = RowBatch.MAX_COLUMN_COUNT - FIRST_ROW_COLUMN;

    private static final int WIDTH_SHIFT = 1;
    private static final int WIDTH_MASK = 0x3F;
    private static final int TYPE_SHIFT = 7;

    private Shapes() {}

    static long createShape(int rowType, int rowWidth, boolean indexed) {
        if (rowWidth > MAX_ROW_WIDTH) {
            throw new IllegalArgumentException("rowWidth=%d exceeds %d".formatted(rowWidth, MAX_ROW_WIDTH));
        }
        return ((long) rowType << TYPE_SHIFT) | ((long) rowWidth << WIDTH_SHIFT) | (indexed ? 1 : 0);
    }

    static boolean isIndexed(long shape) {
        return (shape & 1) != 0;
    }

    static int getRowType(long shape) {
        return (int) (shape >>> TYPE_SHIFT);
    }

    static int getColumnCount(long shape) {
        return FIRST_ROW_COLUMN + ((int) (shape >>> WIDTH_SHIFT) & WIDTH_MASK);
    }

    /** Returns how many bits tell {@code shapeCount} shapes apart. */
    static int getIndexBitCount(int shapeCount) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(shapeCount - 1);
    }

    /** Returns the record whose columns start at {@code values[start]}. Its content is a view of {@code contents}. */
    static HistoryRecord createRecord(long shape, long[] values, int start, byte[] contents, int contentStart) {
        return new HistoryRecord(
                isIndexed(shape),
                values[start + KEY_HASH_COLUMN],
                getRowType(shape),
                Arrays.copyOfRange(values, start + FIRST_ROW_COLUMN, start + getColumnCount(shape)),
                new ByteReader(contents, contentStart, (int) values[start + CONTENT_LENGTH_COLUMN]));
    }
}
