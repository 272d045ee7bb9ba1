package io.sagaledger.codec;

/** Unsigned bits within one column of a row. The compiler folds a constant field into a shift and a mask. */
public record RowField(int column, int shift, long mask) {
    public long get(long[] row) {
        return (row[column] >>> shift) & mask;
    }

    public long get(Row row) {
        return (row.get(column) >>> shift) & mask;
    }

    public void set(long[] row, long value) {
        row[column] = replaceBits(row[column], value);
    }

    public void set(Row row, long value) {
        row.set(column, replaceBits(row.get(column), value));
    }

    private long replaceBits(long word, long value) {
        return (word & ~(mask << shift)) | ((value & mask) << shift);
    }
}
