package io.sagaledger.storage;

import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryRecord;
import io.sagaledger.replica.machine.KeyHashPredictor;
import io.sagaledger.storage.archive.ArchiveView;
import io.sagaledger.storage.block.OpenBlock;
import io.sagaledger.storage.history.HistoryView;
import io.sagaledger.storage.history.Pages;
import io.sagaledger.storage.history.RecordCursor;
import io.sagaledger.storage.index.IndexView;
import io.sagaledger.storage.index.OffsetRange;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads the history and key index as they were when a read was submitted. Used by one task. */
final class ViewReader implements HistoryReader {
    private final HistoryView history;
    private final IndexView index;
    private final ArchiveView archive;

    /** Only the archive indexes the frames before this offset. */
    private final long firstIndexedOffset;

    private final RecordCursor cursor;

    private final long firstKeyOffset;
    private final long firstUnexpiredOffset;
    private long lowestScannedOffset = Long.MAX_VALUE;

    /**
     * @param firstKeyOffset the offset below which all keys have expired
     * @param firstUnexpiredOffset the start of the oldest segment that is not waiting for its deletion
     */
    ViewReader(
            HistoryView localHistory,
            IndexView index,
            ArchiveView archive,
            KeyHashPredictor keyHashPredictor,
            long firstKeyOffset,
            long firstUnexpiredOffset) {
        this.archive = archive;
        this.firstIndexedOffset = archive.extendIndexedHistory(localHistory).getFirstOffset();
        this.firstKeyOffset = Math.max(firstIndexedOffset, firstKeyOffset);
        this.firstUnexpiredOffset = firstUnexpiredOffset;
        this.history = archive.extendHistory(localHistory);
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
        return listMatches(keyHash, findFirstKeyOffset(minTimeMillis));
    }

    @Override
    public <T> @Nullable T findNewestUnexpired(
            long keyHash, long minTimeMillis, Function<HistoryRecord, @Nullable T> mapper) {
        return mapNewestMatch(keyHash, findFirstKeyOffset(minTimeMillis), mapper);
    }

    private long findFirstKeyOffset(long minTimeMillis) {
        return Math.max(firstKeyOffset, history.findFirstOffsetAt(minTimeMillis));
    }

    @Override
    public <T> @Nullable T findNewest(long keyHash, long minTimeMillis, Function<HistoryRecord, @Nullable T> mapper) {
        return mapNewestMatch(keyHash, Math.min(firstIndexedOffset, history.findFirstOffsetAt(minTimeMillis)), mapper);
    }

    private <T> @Nullable T mapNewestMatch(long keyHash, long minOffset, Function<HistoryRecord, @Nullable T> mapper) {
        List<T> results = new ArrayList<>(1);
        visitCandidateOffsets(keyHash, minOffset, offset -> {
            HistoryRecord record = readMatch(keyHash, minOffset, offset);
            T result = record == null ? null : mapper.apply(record);
            if (result != null) {
                results.add(result);
            }
            return results.isEmpty();
        });
        return results.isEmpty() ? null : results.getFirst();
    }

    /** Returns the lowest offset at which a scan started. */
    OptionalLong getLowestScannedOffset() {
        return lowestScannedOffset == Long.MAX_VALUE ? OptionalLong.empty() : OptionalLong.of(lowestScannedOffset);
    }

    private List<HistoryRecord> listMatches(long keyHash, long minOffset) {
        List<HistoryRecord> records = new ArrayList<>(1);
        visitCandidateOffsets(keyHash, minOffset, offset -> {
            HistoryRecord record = readMatch(keyHash, minOffset, offset);
            if (record != null) {
                records.add(record);
            }
            return true;
        });
        return records;
    }

    /** Like {@link IndexView#visitCandidateOffsets}, and continues in the archive. */
    private void visitCandidateOffsets(long keyHash, long minOffset, LongPredicate visitor) {
        if (minOffset >= firstIndexedOffset) {
            index.visitCandidateOffsets(keyHash, minOffset, visitor);
            return;
        }
        Set<Long> visitedOffsets = new HashSet<>();
        LongPredicate distinctVisitor = offset -> !visitedOffsets.add(offset) || visitor.test(offset);
        if (index.visitCandidateOffsets(
                keyHash, firstIndexedOffset, offset -> offset < firstIndexedOffset || distinctVisitor.test(offset))) {
            archive.visitCandidateOffsets(keyHash, new OffsetRange(minOffset, firstIndexedOffset), distinctVisitor);
        }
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
    public long scanRecords(long offset, long endOffset, Predicate<ScannedRecord> visitor) {
        if (offset >= history.endOffset()) {
            return offset;
        }
        if (offset == 0) {
            cursor.seekToPage(Pages.getPage(firstUnexpiredOffset));
        } else if (!cursor.seekTo(offset)) {
            return DROPPED;
        }
        lowestScannedOffset = Math.min(lowestScannedOffset, cursor.getNextFrameOffset());
        boolean continues = true;
        while (continues && cursor.getNextOffset() < endOffset && cursor.moveToNext()) {
            continues = visitor.test(cursor);
        }
        return cursor.getNextOffset();
    }

    @Override
    public int computeChecksumBefore(long offset) {
        return cursor.computeChecksumBefore(offset);
    }

    @Override
    public long getFirstOffset() {
        return history.getFirstOffset();
    }

    @Override
    public long findMinOffset(long timeMillis) {
        return Pages.getStartOffset(history.findMinPage(timeMillis));
    }

    @Override
    public long findScanOffset(long timeMillis) {
        cursor.seekToPage(Pages.getPage(history.findFirstOffsetAt(timeMillis)));
        return cursor.getNextOffset();
    }

    @Override
    public boolean isReadBudgetExhausted() {
        return archive.isReadBudgetExhausted();
    }

    @Override
    public long getEndOffset() {
        return history.endOffset();
    }

    @Override
    public void visitRecords(long minOffset, HistoryReader.RecordVisitor visitor) {
        cursor.seekToPage(Pages.getPage(Math.max(minOffset, history.getFirstOffset())));
        if (cursor.getNextOffset() > minOffset) {
            // A frame that starts in the previous page can have minOffset. That page may be archived.
            cursor.seekToPage(
                    Pages.getPage(Math.max(minOffset - OpenBlock.MAX_RECORD_COUNT, history.getFirstOffset())));
        }
        boolean continues = true;
        while (continues && cursor.moveToNext()) {
            continues = cursor.getOffset() < minOffset || visitor.visitRecord(cursor.getOffset(), cursor.readRecord());
        }
    }
}
