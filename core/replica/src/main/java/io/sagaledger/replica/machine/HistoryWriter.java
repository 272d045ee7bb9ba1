package io.sagaledger.replica.machine;

import io.sagaledger.codec.ByteWriter;
import java.util.List;

/** A shard's append-only record stream. Equal sequences of calls give equal offsets on every replica. */
public interface HistoryWriter {
    /** Copies the record and returns its offset, which is positive and increasing. */
    long appendRecord(ByteWriter record);

    /** Appends a record that {@link HistoryReader#findByKeyHash} and {@link HistoryReader#scanIndexed} return. */
    long appendIndexed(long keyHash, ByteWriter record);

    /**
     * Like {@link #appendRecord}, for the first {@code rowWidth} values of {@code row}. Rows of equal type and width are compressed together,
     * so they should be similar. {@code rowType} is positive.
     */
    long appendRow(int rowType, long[] row, int rowWidth);

    /** Like {@link #appendIndexed}, for a row that is followed by {@code content}. */
    long appendIndexedRow(long keyHash, int rowType, long[] row, int rowWidth, byte[] content);

    /** Returns the offset that the next record gets. */
    long getNextOffset();

    /** Returns the newest records with {@code keyHash}, newest first, as far as they are still in memory. They are valid until the next append. Never blocks. */
    default List<HistoryRecord> findRecentRecords(long keyHash) {
        return List.of();
    }
}
