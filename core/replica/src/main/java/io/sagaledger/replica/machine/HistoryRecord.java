package io.sagaledger.replica.machine;

import io.sagaledger.codec.ByteReader;

/**
 * A record as it was passed to {@link HistoryWriter}.
 *
 * @param keyHash 0 unless the record is {@code indexed}
 * @param rowType {@link #NO_ROW} for a record that has only {@code content}
 */
public record HistoryRecord(boolean indexed, long keyHash, int rowType, long[] row, ByteReader content) {
    public static final int NO_ROW = 0;
    public static final long[] EMPTY_ROW = {};

    /** Creates a record without a row. */
    public HistoryRecord(boolean indexed, long keyHash, ByteReader content) {
        this(indexed, keyHash, NO_ROW, EMPTY_ROW, content);
    }

    public boolean hasRow() {
        return rowType != NO_ROW;
    }
}
