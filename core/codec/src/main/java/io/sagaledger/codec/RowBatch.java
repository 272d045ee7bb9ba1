package io.sagaledger.codec;

import java.util.Arrays;

/** A reusable list of rows with equal columns. It is encoded column by column: a mask of the columns that are not all 0, and then those. */
public final class RowBatch {
    public static final int MAX_COLUMN_COUNT = Long.SIZE - 1;

    private final int columnCount;
    private final ColumnCodec codec = new ColumnCodec();
    private long[] values = new long[0];
    private int size;

    public RowBatch(int columnCount) {
        this.columnCount = columnCount;
    }

    public int size() {
        return size;
    }

    public void clear() {
        size = 0;
    }

    /** Returns a view that is valid until the next change of the size. */
    public Row get(int index) {
        return new Row(values, index * columnCount);
    }

    /** Appends a row, all of whose columns the caller sets. */
    public Row appendRow() {
        setSize(size + 1);
        return get(size - 1);
    }

    /** Writes the rows, but not their count. */
    public void writeColumns(ByteWriter writer) {
        long nonZeroMask = 0;
        for (int column = 0; column < columnCount; column++) {
            nonZeroMask |= (isZero(column) ? 0L : 1L) << column;
        }
        writer.writeVarLong(nonZeroMask);
        for (long mask = nonZeroMask; mask != 0; mask &= mask - 1) {
            codec.writeColumn(values, Long.numberOfTrailingZeros(mask), columnCount, size, writer);
        }
    }

    /** Replaces the content with {@code rowCount} rows. The caller bounds that count, because constant rows take no bytes. */
    public void readColumns(ByteReader reader, int rowCount) {
        long nonZeroMask = reader.readVarLong();
        if ((nonZeroMask >>> columnCount) != 0) {
            throw new MalformedDataException(
                    "column mask=%x exceeds columnCount=%d".formatted(nonZeroMask, columnCount));
        }
        setSize(rowCount);
        Arrays.fill(values, 0, rowCount * columnCount, 0);
        for (long mask = nonZeroMask; mask != 0; mask &= mask - 1) {
            ColumnCodec.readColumn(reader, values, Long.numberOfTrailingZeros(mask), columnCount, rowCount);
        }
    }

    private boolean isZero(int column) {
        for (int index = column; index < size * columnCount; index += columnCount) {
            if (values[index] != 0) {
                return false;
            }
        }
        return true;
    }

    private void setSize(int rowCount) {
        if (rowCount * columnCount > values.length) {
            values = Arrays.copyOf(values, Math.max(2 * values.length, rowCount * columnCount));
        }
        size = rowCount;
    }
}
