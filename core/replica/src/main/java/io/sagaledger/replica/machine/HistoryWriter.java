package io.sagaledger.replica.machine;

import io.sagaledger.codec.ByteWriter;
import java.util.List;

/** A shard's append-only record stream. Equal sequences of calls give equal offsets on every replica. */
public interface HistoryWriter {
    /** Copies the record and returns its offset, which is positive and increasing. */
    long appendRecord(ByteWriter record);

    /** Appends a record that {@link HistoryReader#findByKeyHash} and {@link HistoryReader#scanIndexed} return. */
    long appendIndexed(long keyHash, ByteWriter record);

    /** Returns the offset that the next record gets. */
    long getNextOffset();

    /** Returns the newest records with {@code keyHash}, newest first, as far as they are still in memory. Never blocks. */
    default List<HistoryReader.IndexedRecord> findRecentRecords(long keyHash) {
        return List.of();
    }
}
