package io.sagaledger.storage.history;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import java.util.List;

/**
 * The part of a checkpoint that describes history.
 *
 * @param firstPage the oldest retained page
 * @param tailPage the incomplete page at {@code endOffset}. Keeping it here means that no segment page is written twice.
 * @param segmentEnds the retained complete segments, oldest first
 */
public record HistoryState(long firstPage, long endOffset, byte[] tailPage, List<SegmentEnd> segmentEnds) {
    /** States that no record before {@code endPage} has a log time after {@code timeMillis}. */
    public record SegmentEnd(long endPage, long timeMillis) {}

    public static HistoryState createEmpty() {
        return new HistoryState(0, Pages.FIRST_RECORD_OFFSET, new byte[Pages.PAGE_BYTES], List.of());
    }

    public static HistoryState readFrom(ByteReader reader) {
        HistoryState state = new HistoryState(
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readBytes(),
                reader.readList(element -> new SegmentEnd(element.readVarLong(), element.readVarLong())));
        if (state.firstPage < 0
                || state.endOffset < Pages.FIRST_RECORD_OFFSET
                || state.firstPage > state.getEndPage()
                || state.tailPage.length != Pages.PAGE_BYTES) {
            throw new MalformedDataException("invalid history state with firstPage=%d, endOffset=%d, tailBytes=%d"
                    .formatted(state.firstPage, state.endOffset, state.tailPage.length));
        }
        return state;
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(firstPage);
        writer.writeVarLong(endOffset);
        writer.writeBytes(tailPage);
        writer.writeList(segmentEnds, (segmentEnd, element) -> {
            element.writeVarLong(segmentEnd.endPage());
            element.writeVarLong(segmentEnd.timeMillis());
        });
    }

    /** Returns the number of the tail page, before which all pages are in segment files. */
    public long getEndPage() {
        return Pages.getPage(endOffset);
    }

    public HistoryState dropPagesBefore(long page) {
        List<SegmentEnd> retained =
                segmentEnds.stream().filter(end -> end.endPage() > page).toList();
        return new HistoryState(Math.max(firstPage, page), endOffset, tailPage, retained);
    }

    public HistoryView createView(SegmentFiles files) {
        return new HistoryView(
                files, firstPage, endOffset, segmentEnds, List.of(new PageBuffer(getEndPage(), tailPage)));
    }
}
