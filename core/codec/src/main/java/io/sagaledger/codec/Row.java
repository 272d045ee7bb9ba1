package io.sagaledger.codec;

/** A mutable view of consecutive {@code long} columns. A row of a table is valid until the table's next insertion, removal or snapshot. */
public final class Row {
    private final long[] page;
    private final int offset;

    public Row(long[] page, int offset) {
        this.page = page;
        this.offset = offset;
    }

    public long get(int column) {
        return page[offset + column];
    }

    public int getInt(int column) {
        return (int) page[offset + column];
    }

    public void set(int column, long value) {
        page[offset + column] = value;
    }

    public void add(int column, long delta) {
        page[offset + column] += delta;
    }

    /** Sets the leading columns to {@code values}. */
    public void copyFrom(long[] values) {
        copyFrom(values, values.length);
    }

    public void copyFrom(long[] values, int columnCount) {
        System.arraycopy(values, 0, page, offset, columnCount);
    }

    public void copyTo(long[] values, int columnCount) {
        System.arraycopy(page, offset, values, 0, columnCount);
    }
}
