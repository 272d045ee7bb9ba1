package io.sagaledger.storage.history;

import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.replica.machine.RecordTimeReader;
import java.util.ArrayList;
import java.util.List;

/**
 * Bounds the log time of the records before a page by the time of a later record. The times that release 0.3.0 stored in
 * checkpoints and catalogs can be too early, so they need this check before they expire or skip a record. Methods block.
 */
public record TimeBounds(RecordTimeReader timeReader) {
    public static final long UNKNOWN = Long.MAX_VALUE;

    private static final int MAX_READ_RECORD_COUNT = 4_096;

    /**
     * Returns a time that no frame starting before {@code page} exceeds, or {@link #UNKNOWN} if the following records have no time or are lost.
     *
     * @throws ArchiveException if the archive is needed and unavailable
     */
    public long readUpperBound(HistoryView history, long page) {
        try {
            // The key hashes are not used.
            RecordCursor cursor = new RecordCursor(history, _ -> 0);
            cursor.seekToPage(Math.max(page, history.firstPage()));
            for (int count = 0; count < MAX_READ_RECORD_COUNT && cursor.moveToNext(); count++) {
                long timeMillis = timeReader.readTimeMillis(cursor.readRecord());
                if (timeMillis != RecordTimeReader.NO_TIME) {
                    return timeMillis;
                }
            }
            return UNKNOWN;
        } catch (DamagedPageException | MalformedDataException _) {
            return UNKNOWN;
        } catch (ArchiveException error) {
            if (error.isObjectLost()) {
                return UNKNOWN;
            }
            throw error;
        }
    }

    /** Returns {@code state}, which is that at {@code logTimeMillis}, with each segment end raised to a proven bound. */
    public HistoryState correctSegmentEnds(HistoryState state, SegmentFiles files, long logTimeMillis) {
        HistoryView history = state.createView(files);
        List<HistoryState.SegmentEnd> newestFirst = new ArrayList<>();
        long laterMillis = logTimeMillis;
        for (HistoryState.SegmentEnd end : state.segmentEnds().reversed()) {
            // An append dates a full segment, so its time is always right.
            boolean full = files.getSegmentStart(end.endPage()) == end.endPage();
            laterMillis = full
                    ? end.timeMillis()
                    : Math.max(end.timeMillis(), Math.min(laterMillis, readUpperBound(history, end.endPage())));
            newestFirst.add(new HistoryState.SegmentEnd(end.endPage(), laterMillis));
        }
        return state.withSegmentEnds(List.copyOf(newestFirst.reversed()));
    }
}
