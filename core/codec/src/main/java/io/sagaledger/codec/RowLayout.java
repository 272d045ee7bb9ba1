package io.sagaledger.codec;

import java.util.ArrayList;
import java.util.List;

/**
 * The numeric fields of one type of record. A type declares each field once, as a constant that an {@code add} method returns. That order
 * defines both the record's own bytes and its columns in a {@link RecordBlock}.
 */
public final class RowLayout {
    /** The layout of a type that has only bytes. */
    public static final RowLayout EMPTY = new RowLayout();

    private int columnCount;
    private long fixedWidthMask;
    private long transientMask;
    private final List<RowField> storedFields = new ArrayList<>();

    /** The column that the last {@link #addField} used, and its first free bit. */
    private int sharedColumn;

    private int nextShift = Long.SIZE;

    /** Adds a field that is usually small and not negative, and returns its column. */
    public int addColumn() {
        if (columnCount == RowBatch.MAX_COLUMN_COUNT) {
            throw new IllegalStateException("a layout has at most columnCount=" + columnCount);
        }
        return columnCount++;
    }

    /** Adds a field that uses all 64 bits, such as a hash. */
    public int addFixedWidthColumn() {
        fixedWidthMask |= 1L << columnCount;
        return addColumn();
    }

    /** Adds a field that the record's own bytes have, and that is 0 in a {@link RecordBlock}. */
    public int addTransientColumn() {
        transientMask |= 1L << columnCount;
        return addColumn();
    }

    /** Adds a field of {@code bitCount} bits. Consecutive fields share a column while they fit. */
    public RowField addField(int bitCount) {
        storedFields.add(addWorkingField(bitCount));
        return storedFields.getLast();
    }

    /** Like {@link #addField}, for a field that {@link #listStoredFields} omits. */
    public RowField addWorkingField(int bitCount) {
        if (nextShift + bitCount > Long.SIZE) {
            sharedColumn = addColumn();
            nextShift = 0;
        }
        nextShift += bitCount;
        return new RowField(sharedColumn, nextShift - bitCount, -1L >>> (Long.SIZE - bitCount));
    }

    /** Returns the results of {@link #addField}, in order. */
    public List<RowField> listStoredFields() {
        return List.copyOf(storedFields);
    }

    /** Returns a layout with the columns of this one, and {@code count} results of {@link #addColumn} after them. */
    public RowLayout withMoreColumns(int count) {
        var extended = new RowLayout();
        extended.columnCount = columnCount;
        extended.fixedWidthMask = fixedWidthMask;
        extended.transientMask = transientMask;
        for (int index = 0; index < count; index++) {
            extended.addColumn();
        }
        return extended;
    }

    public int getColumnCount() {
        return columnCount;
    }

    public Row createRow() {
        return new Row(new long[columnCount], 0);
    }

    public void writeRow(Row row, ByteWriter writer) {
        for (int column = 0; column < columnCount; column++) {
            if (isFixedWidth(column)) {
                writer.writeLong(row.get(column));
            } else {
                writer.writeVarLong(row.get(column));
            }
        }
    }

    public void readRow(ByteReader reader, Row row) {
        for (int column = 0; column < columnCount; column++) {
            row.set(column, isFixedWidth(column) ? reader.readLong() : reader.readVarLong());
        }
    }

    void clearTransientColumns(Row row) {
        for (long mask = transientMask; mask != 0; mask &= mask - 1) {
            row.set(Long.numberOfTrailingZeros(mask), 0);
        }
    }

    private boolean isFixedWidth(int column) {
        return ((fixedWidthMask >>> column) & 1) != 0;
    }
}
