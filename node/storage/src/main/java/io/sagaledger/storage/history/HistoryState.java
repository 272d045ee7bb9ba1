package io.sagaledger.storage.history;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.storage.block.OpenBlock;
import io.sagaledger.storage.block.StoredBlock;
import java.util.List;
import java.util.stream.Stream;

/**
 * The part of a checkpoint that describes history.
 *
 * @param firstPage the oldest retained page
 * @param tailPage the incomplete page at {@code streamEndOffset}. Keeping it here means that no segment page is written twice.
 * @param segmentEnds the last expired segment, the last dropped one and the retained sealed ones, oldest first
 * @param openBlock the records after the pages, in the form of {@link OpenBlock#toByteArray}
 */
public record HistoryState(
        long firstPage,
        long streamEndOffset,
        byte[] tailPage,
        List<SegmentEnd> segmentEnds,
        byte[] openBlock,
        ArchiveCatalog catalog) {
    /** States that no record before {@code endPage} has a log time after {@code timeMillis}. */
    public record SegmentEnd(long endPage, long timeMillis) {}

    public static HistoryState createEmpty() {
        return new HistoryState(
                0, Pages.FIRST_RECORD_OFFSET, new byte[Pages.PAGE_BYTES], List.of(), new byte[0], ArchiveCatalog.EMPTY);
    }

    /** Reads what {@link #writeTo} wrote, which lacks the open block and the catalog. */
    public static HistoryState readFrom(ByteReader reader) {
        HistoryState state = new HistoryState(
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readBytes(),
                reader.readList(element -> new SegmentEnd(element.readVarLong(), element.readVarLong())),
                new byte[0],
                ArchiveCatalog.EMPTY);
        if (state.firstPage < 0
                || state.streamEndOffset < Pages.FIRST_RECORD_OFFSET
                || state.firstPage > state.getEndPage()
                || state.tailPage.length != Pages.PAGE_BYTES) {
            throw new MalformedDataException("invalid history state with firstPage=%d, streamEndOffset=%d, tailBytes=%d"
                    .formatted(state.firstPage, state.streamEndOffset, state.tailPage.length));
        }
        return state;
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(firstPage);
        writer.writeVarLong(streamEndOffset);
        writer.writeBytes(tailPage);
        writer.writeList(segmentEnds, (segmentEnd, element) -> {
            element.writeVarLong(segmentEnd.endPage());
            element.writeVarLong(segmentEnd.timeMillis());
        });
    }

    public HistoryState withOpenBlock(byte[] block) {
        return new HistoryState(firstPage, streamEndOffset, tailPage, segmentEnds, block, catalog);
    }

    HistoryState withSegmentEnds(List<SegmentEnd> newSegmentEnds) {
        return new HistoryState(firstPage, streamEndOffset, tailPage, newSegmentEnds, openBlock, catalog);
    }

    public HistoryState withCatalog(ArchiveCatalog newCatalog) {
        return new HistoryState(firstPage, streamEndOffset, tailPage, segmentEnds, openBlock, newCatalog);
    }

    /** Returns the offset after the last record. */
    public long getEndOffset() {
        return streamEndOffset
                + (openBlock.length == 0 ? 0 : StoredBlock.open(openBlock).size());
    }

    /** Returns the number of the tail page, before which all pages are in segment files. */
    public long getEndPage() {
        return Pages.getPage(streamEndOffset);
    }

    public HistoryState dropPagesBefore(long page) {

        return new HistoryState(
                Math.max(firstPage, page),
                streamEndOffset,
                tailPage,
                dropSegmentEndsBefore(segmentEnds, page, catalog),
                openBlock,
                catalog);
    }

    /**
     * Keeps the last element at or before {@code page}, which bounds the time of the dropped records, and the one at the first page of
     * {@code catalog}, which bounds the time of the records that the archive has deleted too.
     */
    static List<SegmentEnd> dropSegmentEndsBefore(List<SegmentEnd> segmentEnds, long page, ArchiveCatalog catalog) {
        long droppedCount =
                segmentEnds.stream().filter(end -> end.endPage() <= page).count();
        long skippedCount = Math.max(0, droppedCount - 1);
        return Stream.concat(
                        segmentEnds.stream()
                                .limit(skippedCount)
                                .filter(end -> end.endPage() == catalog.bounds().firstPage()),
                        segmentEnds.stream().skip(skippedCount))
                .toList();
    }

    public HistoryView createView(SegmentFiles files) {
        return new HistoryView(
                files,
                firstPage,
                getEndOffset(),
                segmentEnds,
                List.of(new PageBuffer(getEndPage(), tailPage)),
                OpenBlock.fromByteArray(openBlock).getPrefix(),
                List.of());
    }
}
