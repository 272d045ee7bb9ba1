package io.sagaledger.storage;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.storage.file.Checksums;
import io.sagaledger.storage.history.HistoryView;
import io.sagaledger.storage.history.Pages;
import io.sagaledger.storage.history.RecordCursor;
import io.sagaledger.storage.index.IndexView;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Reads the history and key index as they were when a read was submitted. Used by one task. */
final class ViewReader implements HistoryReader {
    /** Includes the log time of at least one record. Issued event cursors depend on this value. */
    private static final int CHECKSUM_WINDOW_BYTES = 256;

    private final HistoryView history;
    private final IndexView index;
    private final RecordCursor cursor;

    private final long firstKeyOffset;
    private final long firstUnexpiredOffset;
    private long lowestScannedOffset = Long.MAX_VALUE;

    /**
     * @param firstKeyOffset the offset below which all keys have expired
     * @param firstUnexpiredOffset the start of the oldest segment that is not waiting for its deletion
     */
    ViewReader(HistoryView history, IndexView index, long firstKeyOffset, long firstUnexpiredOffset) {
        this.firstKeyOffset = Math.max(history.getFirstOffset(), firstKeyOffset);
        this.firstUnexpiredOffset = firstUnexpiredOffset;
        this.history = history;
        this.index = index;
        this.cursor = new RecordCursor(history);
    }

    @Override
    public @Nullable ByteReader readRecord(long offset) {
        if (isDropped(offset)) {
            return null;
        }
        moveToRecord(offset);
        return cursor.readContent();
    }

    @Override
    public List<IndexedRecord> findByKeyHash(long keyHash) {
        return listMatches(keyHash, history.getFirstOffset());
    }

    @Override
    public List<IndexedRecord> findByKeyHash(long keyHash, long minTimeMillis) {
        return listMatches(keyHash, Math.max(firstKeyOffset, history.findFirstOffsetAt(minTimeMillis)));
    }

    @Override
    public <T> @Nullable T findNewest(long keyHash, Function<IndexedRecord, @Nullable T> mapper) {
        List<T> results = new ArrayList<>(1);
        long minOffset = history.getFirstOffset();
        index.visitCandidateOffsets(keyHash, minOffset, offset -> {
            IndexedRecord record = readMatch(keyHash, minOffset, offset);
            T result = record == null ? null : mapper.apply(record);
            if (result != null) {
                results.add(result);
            }
            return results.isEmpty();
        });
        return results.isEmpty() ? null : results.getFirst();
    }

    /** Returns the records with {@code keyHash} that the newest table has and whose keys may be unexpired. */
    List<IndexedRecord> findRecentRecords(long keyHash) {
        List<IndexedRecord> records = new ArrayList<>(1);
        index.visitRecentOffsets(keyHash, createCollector(keyHash, firstKeyOffset, records));
        return records;
    }

    /** Returns the lowest offset at which a scan started. */
    OptionalLong getLowestScannedOffset() {
        return lowestScannedOffset == Long.MAX_VALUE ? OptionalLong.empty() : OptionalLong.of(lowestScannedOffset);
    }

    private List<IndexedRecord> listMatches(long keyHash, long minOffset) {
        List<IndexedRecord> records = new ArrayList<>(1);
        index.visitCandidateOffsets(keyHash, minOffset, createCollector(keyHash, minOffset, records));
        return records;
    }

    private LongPredicate createCollector(long keyHash, long minOffset, List<IndexedRecord> records) {
        return offset -> {
            IndexedRecord record = readMatch(keyHash, minOffset, offset);
            if (record != null) {
                records.add(record);
            }
            return true;
        };
    }

    /** Returns the record at {@code offset} if it is in the view, is not before {@code minOffset} and has {@code keyHash}. */
    private @Nullable IndexedRecord readMatch(long keyHash, long minOffset, long offset) {
        if (offset < minOffset || offset >= history.endOffset()) {
            return null;
        }
        moveToRecord(offset);
        return cursor.isIndexed() && cursor.readKeyHash() == keyHash
                ? new IndexedRecord(keyHash, cursor.readContent())
                : null;
    }

    @Override
    public @Nullable Scan scanIndexed(long offset, int limit) {
        if (offset >= history.endOffset()) {
            return new Scan(List.of(), offset);
        }
        if (isDropped(offset)) {
            return null;
        }
        if (offset == 0) {
            cursor.seekToPage(Pages.getPage(firstUnexpiredOffset));
        } else {
            cursor.seekTo(offset);
        }
        lowestScannedOffset = Math.min(lowestScannedOffset, cursor.getNextOffset());
        List<IndexedRecord> records = new ArrayList<>();
        while (records.size() < limit && cursor.moveToNext()) {
            if (cursor.isIndexed()) {
                records.add(new IndexedRecord(cursor.readKeyHash(), cursor.readContent()));
            }
        }
        return new Scan(records, cursor.getNextOffset());
    }

    @Override
    public int computeChecksumBefore(long offset) {
        long startOffset = Math.max(Pages.FIRST_RECORD_OFFSET, offset - CHECKSUM_WINDOW_BYTES);
        if (startOffset < history.getFirstOffset() || offset > history.endOffset()) {
            return UNKNOWN_CHECKSUM;
        }
        byte[] window = cursor.copyRange(startOffset, offset);
        return Checksums.computeChecksum(0, window, 0, window.length) | 1;
    }

    @Override
    public long getEndOffset() {
        return history.endOffset();
    }

    @Override
    public void visitRecords(long minOffset, RecordVisitor visitor) {
        cursor.seekToPage(Pages.getPage(Math.max(minOffset, history.getFirstOffset())));
        boolean continues = true;
        while (continues && cursor.moveToNext()) {
            continues = visitor.visitRecord(
                    cursor.isIndexed(), cursor.isIndexed() ? cursor.readKeyHash() : 0, cursor.readContent());
        }
    }

    private boolean isDropped(long offset) {
        return offset > 0 && offset < history.getFirstOffset();
    }

    private void moveToRecord(long offset) {
        cursor.seekTo(offset);
        cursor.moveToNext();
    }
}
