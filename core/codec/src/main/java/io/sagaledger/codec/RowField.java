package io.sagaledger.codec;

/** Unsigned bits within one column of a row. The compiler folds a constant field into a shift and a mask. */
public record RowField(int column, int shift, long mask) {
    public long get(long[] row) {
        return fromBits(row[column]);
    }

    public long get(Row row) {
        return fromBits(row.get(column));
    }

    public void set(long[] row, long value) {
        row[column] = replaceBits(row[column], value);
    }

    public void set(Row row, long value) {
        row.set(column, replaceBits(row.get(column), value));
    }

    /** Returns the field's value in {@code word}, which is the value of its column. */
    public long fromBits(long word) {
        return (word >>> shift) & mask;
    }

    /** Returns a value of the column in which only this field is set. */
    public long toBits(long value) {
        return (value & mask) << shift;
    }

    private long replaceBits(long word, long value) {
        return (word & ~(mask << shift)) | toBits(value);
    }
}
