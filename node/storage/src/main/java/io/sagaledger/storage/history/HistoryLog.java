package io.sagaledger.storage.history;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.storage.task.ShardContext;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The appending end of a shard's history. A record is a varint of {@code contentLength * 2 + indexedFlag}, the key hash if it
 * is indexed, and the content; it may span pages. Belongs to the worker thread.
 */
public final class HistoryLog {
    private static final int MAX_UNWRITTEN_BUFFERS = 64;
    private static final int PREFETCHED_PAGE_COUNT = 2;
    private static final int CACHE_LINE_BYTES = 64;

    private final ShardContext context;
    private final SegmentFiles files;
    private final int bufferBytes;
    private final ByteWriter recordHeader = new ByteWriter();

    /** Immutable, because views share it. */
    private List<HistoryState.SegmentEnd> segmentEnds = List.of();

    /**
     * The unwritten buffers, ending with {@code buffer}, after the last written one, because most reads are of recent records.
     * Immutable, because views share it.
     */
    private List<PageBuffer> buffers = List.of();

    private PageBuffer buffer;
    private long firstPage;
    private long writtenEndPage;
    private long submittedEndPage;
    private long currentPage;
    private int payloadIndex;
    private long timeMillis;

    /** Keeps the compiler from eliminating the reads of {@link #prefetchPages}. */
    @SuppressWarnings("unused")
    private int prefetchSink;

    public HistoryLog(ShardContext context, SegmentFiles files, HistoryState state) {
        this.context = context;
        this.files = files;
        this.bufferBytes = Math.ceilDiv(context.sizes().historyBufferBytes(), Pages.PAGE_BYTES) * Pages.PAGE_BYTES;
        this.firstPage = state.firstPage();
        moveToEnd(state);
    }

    /** Continues from an installed snapshot, whose complete pages are in the files. */
    public void adoptState(HistoryState state) {
        boolean leavesGap = state.firstPage() > currentPage;
        moveToEnd(state);
        if (leavesGap) {
            dropPagesBefore(state.firstPage());
        }
    }

    private void moveToEnd(HistoryState state) {
        currentPage = state.getEndPage();
        writtenEndPage = currentPage;
        submittedEndPage = currentPage;
        payloadIndex = (int) (state.endOffset() % Pages.PAYLOAD_BYTES);
        buffer = new PageBuffer(currentPage, Arrays.copyOf(state.tailPage(), bufferBytes));
        buffers = List.of(buffer);
        segmentEnds = List.copyOf(state.segmentEnds());
    }

    public SegmentFiles getFiles() {
        return files;
    }

    public long getFirstPage() {
        return firstPage;
    }

    /** Returns the page before which all retained pages have been written to the files. */
    public long getWrittenEndPage() {
        return writtenEndPage;
    }

    public long getNextOffset() {
        return currentPage * Pages.PAYLOAD_BYTES + payloadIndex;
    }

    public boolean isBacklogged() {
        return buffers.size() > MAX_UNWRITTEN_BUFFERS;
    }

    public HistoryView createView() {
        return new HistoryView(files, firstPage, getNextOffset(), segmentEnds, buffers);
    }

    /** Returns a view of the buffered pages, which reads no file. */
    public HistoryView createMemoryView() {
        return new HistoryView(
                files, Math.max(firstPage, buffers.getFirst().firstPage()), getNextOffset(), segmentEnds, buffers);
    }

    public void advanceTime(long logTimeMillis) {
        timeMillis = Math.max(timeMillis, logTimeMillis);
    }

    public long appendPlain(ByteWriter content) {
        recordHeader.clear();
        recordHeader.writeVarLong(2L * content.size());
        return appendRecord(content);
    }

    public long appendIndexed(long keyHash, ByteWriter content) {
        recordHeader.clear();
        recordHeader.writeVarLong(2L * content.size() + 1);
        recordHeader.writeLong(keyHash);
        return appendRecord(content);
    }

    private long appendRecord(ByteWriter content) {
        long offset = getNextOffset();
        int pageStart = buffer.getPageStart(currentPage);
        if (Pages.getFirstRecordIndex(buffer.bytes(), pageStart) < 0) {
            Pages.setFirstRecordIndex(buffer.bytes(), pageStart, payloadIndex);
        }
        appendBytes(recordHeader);
        appendBytes(content);
        return offset;
    }

    private void appendBytes(ByteWriter source) {
        int copiedBytes = 0;
        while (copiedBytes < source.size()) {
            int length = Math.min(source.size() - copiedBytes, Pages.PAYLOAD_BYTES - payloadIndex);
            System.arraycopy(
                    source.getArray(),
                    copiedBytes,
                    buffer.bytes(),
                    buffer.getPageStart(currentPage) + payloadIndex,
                    length);
            copiedBytes += length;
            payloadIndex += length;
            if (payloadIndex == Pages.PAYLOAD_BYTES) {
                completePage();
            }
        }
    }

    private void completePage() {
        files.putChecksum(buffer, currentPage);
        currentPage++;
        payloadIndex = 0;
        if (files.getSegmentStart(currentPage) == currentPage) {
            segmentEnds = Stream.concat(
                            segmentEnds.stream(), Stream.of(new HistoryState.SegmentEnd(currentPage, timeMillis)))
                    .toList();
        }
        if (currentPage == buffer.getEndPage()) {
            submitCompletePages();
            buffer = new PageBuffer(currentPage, new byte[bufferBytes]);
            buffers = Stream.concat(buffers.stream(), Stream.of(buffer)).toList();
        } else if (currentPage % PREFETCHED_PAGE_COUNT == 0) {
            prefetchPages();
        }
    }

    /** Loads the next pages into the CPU cache with overlapping misses, so that appends do not wait for each line. */
    private void prefetchPages() {
        byte[] bytes = buffer.bytes();
        int start = buffer.getPageStart(currentPage);
        int end = Math.min(bytes.length, start + PREFETCHED_PAGE_COUNT * Pages.PAGE_BYTES);
        int sum = 0;
        for (int index = start; index < end; index += CACHE_LINE_BYTES) {
            sum += bytes[index];
        }
        prefetchSink = sum;
    }

    /** Queues the write of all complete pages, ahead of any later task of the history queue. */
    public void submitCompletePages() {
        PageBuffer source = buffer;
        long startPage = submittedEndPage;
        long endPage = currentPage;
        if (startPage == endPage) {
            return;
        }
        submittedEndPage = endPage;
        context.submitTask(context.queues().history(), () -> {
            files.writePages(startPage, source.bytes(), source.getPageStart(startPage), (int) (endPage - startPage));
            context.postToWorker(() -> releaseBuffers(endPage));
        });
    }

    private void releaseBuffers(long endPage) {
        writtenEndPage = Math.max(writtenEndPage, endPage);
        buffers = buffers.stream()
                .filter(candidate -> candidate.getEndPage() >= endPage)
                .toList();
    }

    /** Returns the state for a checkpoint, without the pages before {@code firstIncludedPage}. */
    public HistoryState captureState(long firstIncludedPage) {
        int pageStart = buffer.getPageStart(currentPage);
        byte[] tailPage = Arrays.copyOfRange(buffer.bytes(), pageStart, pageStart + Pages.PAGE_BYTES);
        return new HistoryState(firstPage, getNextOffset(), tailPage, segmentEnds).dropPagesBefore(firstIncludedPage);
    }

    /** Deletes expired segments. The durable checkpoint must not include them. */
    public void dropPagesBefore(long page) {
        if (page > firstPage) {
            firstPage = page;
            segmentEnds = segmentEnds.stream()
                    .filter(segmentEnd -> segmentEnd.endPage() > page)
                    .toList();
            context.submitAfterReads(context.queues().history(), () -> files.deleteSegmentsBefore(page));
        }
    }
}
