package io.sagaledger.replica.machine;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Blocking access to a shard's history, for use off the apply thread. */
public interface HistoryReader {
    int UNKNOWN_CHECKSUM = 0;

    /** The result of {@link #scanRecords} if retention has dropped its first record. */
    long DROPPED = -1;

    /** The current record of a scan. Only {@link #readRecord} decodes its whole row. */
    interface ScannedRecord {
        long getOffset();

        boolean isIndexed();

        int getRowType();

        /** Returns element {@code column} of the record's row, which must have it. */
        long readColumn(int column);

        HistoryRecord readRecord();
    }

    @FunctionalInterface
    interface RecordVisitor {
        /** Returns whether to continue. */
        boolean visitRecord(long offset, HistoryRecord record);
    }

    /** The result of a scan, which continues at {@code nextOffset}. */
    record Scan(List<HistoryRecord> records, long nextOffset) {}

    /**
     * Returns the record at {@code offset}, or null if retention dropped it.
     *
     * @throws io.sagaledger.codec.MalformedDataException if no record starts there
     */
    @Nullable
    HistoryRecord readRecord(long offset);

    /** Returns every retained record with {@code keyHash}, newest first. */
    List<HistoryRecord> findByKeyHash(long keyHash);

    /** Like {@link #findByKeyHash(long)}, but may omit records older than {@code minTimeMillis} or the key cutoff, and is faster for it. */
    default List<HistoryRecord> findByKeyHash(long keyHash, long minTimeMillis) {
        return findByKeyHash(keyHash);
    }

    /** Returns the first non-null result of {@code mapper} for the records of {@link #findByKeyHash(long, long)}, without reading older ones. */
    default <T> @Nullable T findNewestUnexpired(
            long keyHash, long minTimeMillis, Function<HistoryRecord, @Nullable T> mapper) {
        return findByKeyHash(keyHash, minTimeMillis).stream()
                .map(mapper)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** Returns the first non-null result of {@code mapper} for the records of {@link #findByKeyHash(long)}, without reading older ones. */
    default <T> @Nullable T findNewest(long keyHash, Function<HistoryRecord, @Nullable T> mapper) {
        return findNewest(keyHash, Long.MIN_VALUE, mapper);
    }

    /** Like {@link #findNewest(long, Function)}, but may omit archived records older than {@code minTimeMillis}, so a recent time needs no archive. */
    default <T> @Nullable T findNewest(long keyHash, long minTimeMillis, Function<HistoryRecord, @Nullable T> mapper) {
        return findByKeyHash(keyHash).stream()
                .map(mapper)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** Returns up to {@code limit} indexed records of {@link #scanRecords}, or null if retention dropped {@code offset}. */
    default @Nullable Scan scanIndexed(long offset, int limit) {
        List<HistoryRecord> records = new ArrayList<>();
        long nextOffset = scanRecords(offset, limit == 0 ? 0 : Long.MAX_VALUE, record -> {
            if (record.isIndexed()) {
                records.add(record.readRecord());
            }
            return records.size() < limit;
        });
        return nextOffset == DROPPED ? null : new Scan(records, nextOffset);
    }

    /**
     * Passes the records from {@code offset} to before {@code endOffset} to {@code visitor}, until it returns false. Returns the offset
     * after the last one, or {@link #DROPPED}. Offset 0 starts at the oldest unexpired file. A scan delays the deletion of the files
     * from its start on. The visitor must not read with this reader.
     *
     * @throws io.sagaledger.codec.MalformedDataException if no record starts at an {@code offset} before the end of the history
     */
    long scanRecords(long offset, long endOffset, Predicate<ScannedRecord> visitor);

    /**
     * Returns a checksum of the last records before the record boundary {@code offset}, or {@link #UNKNOWN_CHECKSUM} if they are
     * deleted. It tells this history from one that reached the same offset with other records.
     */
    int computeChecksumBefore(long offset);

    /** Returns the offset below which retention has dropped the records, which is 1 if it has dropped none. Reads nothing. */
    long getFirstOffset();

    /** Returns an offset from 1 before which all records, retained or not, are older than {@code timeMillis}. Reads nothing. */
    default long findMinOffset(long timeMillis) {
        return 1;
    }

    /** Like {@link #findMinOffset}, but reads its page to skip the rest of an older frame, which may start in the archive. */
    default long findScanOffset(long timeMillis) {
        return findMinOffset(timeMillis);
    }

    /** Returns whether this reader has waited for the archive so often that a page should end, before the read's timeout. */
    default boolean isReadBudgetExhausted() {
        return false;
    }

    /** Returns the offset after the last record. */
    long getEndOffset();

    /**
     * Passes the retained records to {@code visitor}, in order, until it returns false. {@code minOffset} need not be that of a record. The visitor must not use this reader.
     */
    void visitRecords(long minOffset, RecordVisitor visitor);
}
