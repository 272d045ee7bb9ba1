package io.sagaledger.storage;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.model.HistoryReader;
import io.sagaledger.storage.history.HistoryView;
import io.sagaledger.storage.history.RecordCursor;
import io.sagaledger.storage.index.IndexView;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the history and key index as they were when a read was submitted. Used by one task. */
final class ViewReader implements HistoryReader {
    private final HistoryView history;
    private final IndexView index;
    private final RecordCursor cursor;

    /**
     * Replicas delete expired records at different times. Key lookups skip the records below this offset, which depends on
     * log time, so that the owner never reports a key as used whose record the answering replica has deleted.
     */
    private final long firstKeyOffset;

    ViewReader(HistoryView history, IndexView index, long firstUnexpiredOffset) {
        this.firstKeyOffset = Math.max(history.getFirstOffset(), firstUnexpiredOffset);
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
        return readMatches(keyHash, index.findCandidateOffsets(keyHash));
    }

    /** Returns the records at {@code offsets} that are in the view and have {@code keyHash}. */
    List<IndexedRecord> readMatches(long keyHash, List<Long> offsets) {
        List<IndexedRecord> records = new ArrayList<>(offsets.size());
        for (long offset : offsets) {
            if (offset >= firstKeyOffset && offset < history.endOffset()) {
                moveToRecord(offset);
                if (cursor.isIndexed() && cursor.readKeyHash() == keyHash) {
                    records.add(new IndexedRecord(keyHash, cursor.readContent()));
                }
            }
        }
        return records;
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
            cursor.seekToOldest();
        } else {
            cursor.seekTo(offset);
        }
        List<IndexedRecord> records = new ArrayList<>();
        while (records.size() < limit && cursor.moveToNext()) {
            if (cursor.isIndexed()) {
                records.add(new IndexedRecord(cursor.readKeyHash(), cursor.readContent()));
            }
        }
        return new Scan(records, cursor.getNextOffset());
    }

    private boolean isDropped(long offset) {
        return offset > 0 && offset < history.getFirstOffset();
    }

    private void moveToRecord(long offset) {
        cursor.seekTo(offset);
        cursor.moveToNext();
    }
}
