package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Blocking access to a shard's history, for use off the apply thread. */
public interface HistoryReader {
    record IndexedRecord(long keyHash, ByteReader content) {}

    /** The result of a scan, which continues at {@code nextOffset}. */
    record Scan(List<IndexedRecord> records, long nextOffset) {}

    /**
     * Returns the record at {@code offset}, or null if retention dropped it.
     *
     * @throws io.sagaledger.codec.MalformedDataException if no record starts there
     */
    @Nullable
    ByteReader readRecord(long offset);

    /** Returns every retained record with {@code keyHash}, newest first. */
    List<IndexedRecord> findByKeyHash(long keyHash);

    /**
     * Returns up to {@code limit} indexed records from {@code offset}: none if it is at or past the end, and null if retention
     * dropped it. Offset 0 starts at the oldest retained record.
     *
     * @throws io.sagaledger.codec.MalformedDataException if no record starts there
     */
    @Nullable
    Scan scanIndexed(long offset, int limit);
}
