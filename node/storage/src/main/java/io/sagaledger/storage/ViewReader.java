package io.sagaledger.storage;

import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryRecord;
import io.sagaledger.replica.machine.KeyHashPredictor;
import io.sagaledger.storage.block.OpenBlock;
import io.sagaledger.storage.history.HistoryView;
import io.sagaledger.storage.history.Pages;
import io.sagaledger.storage.history.RecordCursor;
import io.sagaledger.storage.index.IndexView;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads the history and key index as they were when a read was submitted. Used by one task. */
final class ViewReader implements HistoryReader {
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
    ViewReader(
            HistoryView history,
            IndexView index,
            KeyHashPredictor keyHashPredictor,
            long firstKeyOffset,
            long firstUnexpiredOffset) {
        this.firstKeyOffset = Math.max(history.getFirstOffset(), firstKeyOffset);
        this.firstUnexpiredOffset = firstUnexpiredOffset;
        this.history = history;
        this.index = index;
        this.cursor = new RecordCursor(history, keyHashPredictor);
    }

    @Override
    public @Nullable HistoryRecord readRecord(long offset) {
        return cursor.seekTo(offset) && cursor.moveToNext() ? cursor.readRecord() : null;
    }

    @Override
    public List<HistoryRecord> findByKeyHash(long keyHash) {
        return listMatches(keyHash, history.getFirstOffset());
    }

    @Override
    public List<HistoryRecord> findByKeyHash(long keyHash, long minTimeMillis) {
        return listMatches(keyHash, Math.max(firstKeyOffset, history.findFirstOffsetAt(minTimeMillis)));
    }

    @Override
    public <T> @Nullable T findNewest(long keyHash, Function<HistoryRecord, @Nullable T> mapper) {
        List<T> results = new ArrayList<>(1);
        long minOffset = history.getFirstOffset();
        index.visitCandidateOffsets(keyHash, minOffset, offset -> {
            HistoryRecord record = readMatch(keyHash, minOffset, offset);
            T result = record == null ? null : mapper.apply(record);
            if (result != null) {
                results.add(result);
            }
            return results.isEmpty();
        });
        return results.isEmpty() ? null : results.getFirst();
    }

    /** Returns the records with {@code keyHash} that the newest table has and whose keys may be unexpired. */
    List<HistoryRecord> findRecentRecords(long keyHash) {
        List<HistoryRecord> records = new ArrayList<>(1);
        index.visitRecentOffsets(keyHash, createCollector(keyHash, firstKeyOffset, records));
        return records;
    }

    /** Returns the lowest offset at which a scan started. */
    OptionalLong getLowestScannedOffset() {
        return lowestScannedOffset == Long.MAX_VALUE ? OptionalLong.empty() : OptionalLong.of(lowestScannedOffset);
    }

    private List<HistoryRecord> listMatches(long keyHash, long minOffset) {
        List<HistoryRecord> records = new ArrayList<>(1);
        index.visitCandidateOffsets(keyHash, minOffset, createCollector(keyHash, minOffset, records));
        return records;
    }

    private LongPredicate createCollector(long keyHash, long minOffset, List<HistoryRecord> records) {
        return offset -> {
            HistoryRecord record = readMatch(keyHash, minOffset, offset);
            if (record != null) {
                records.add(record);
            }
            return true;
        };
    }

    /** Returns the record at {@code offset} if it is in the view, is not before {@code minOffset} and has {@code keyHash}. */
    private @Nullable HistoryRecord readMatch(long keyHash, long minOffset, long offset) {
        if (offset < minOffset || offset >= history.endOffset()) {
            return null;
        }
        HistoryRecord record = readRecord(offset);
        return record != null && record.indexed() && record.keyHash() == keyHash ? record : null;
    }

    @Override
    public @Nullable Scan scanIndexed(long offset, int limit) {
        if (offset >= history.endOffset()) {
            return new Scan(List.of(), offset);
        }
        if (offset == 0) {
            cursor.seekToPage(Pages.getPage(firstUnexpiredOffset));
        } else if (!cursor.seekTo(offset)) {
            return null;
        }
        lowestScannedOffset = Math.min(lowestScannedOffset, cursor.getNextFrameOffset());
        List<HistoryRecord> records = new ArrayList<>();
        while (records.size() < limit && cursor.moveToNext()) {
            if (cursor.isIndexed()) {
                records.add(cursor.readRecord());
            }
        }
        return new Scan(records, cursor.getNextOffset());
    }

    @Override
    public int computeChecksumBefore(long offset) {
        return cursor.computeChecksumBefore(offset);
    }

    @Override
    public long getEndOffset() {
        return history.endOffset();
    }

    @Override
    public void visitRecords(long minOffset, Predicate<HistoryRecord> visitor) {
        cursor.seekToPage(Pages.getPage(Math.max(minOffset - OpenBlock.MAX_RECORD_COUNT, history.getFirstOffset())));
        boolean continues = true;
        while (continues && cursor.moveToNext()) {
            continues = visitor.test(cursor.readRecord());
        }
    }
}
