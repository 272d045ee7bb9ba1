package io.sagaledger.ledger.table;

/** A mutable view of one table row. It is valid until the table's next insertion, removal or snapshot. */
public final class Row {
    private final long[] page;
    private final int offset;

    Row(long[] page, int offset) {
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

    /** Sets the leading columns to {@code values}. */
    public void copyFrom(long[] values) {
        System.arraycopy(values, 0, page, offset, values.length);
    }

    public void add(int column, long delta) {
        page[offset + column] += delta;
    }
}
