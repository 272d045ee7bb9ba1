package io.sagaledger.storage.history;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.replica.machine.HistoryRecord;
import io.sagaledger.storage.block.BlockEncoder;
import io.sagaledger.storage.block.OpenBlock;
import io.sagaledger.storage.task.ShardContext;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The appending end of a shard's history, which is a stream of {@link Frame}s that may span pages. Rows collect in the open block, and so
 * does every record that follows one of them. Belongs to the worker thread.
 */
public final class HistoryLog {
    private static final int MAX_UNWRITTEN_BUFFERS = 64;

    private final ShardContext context;
    private final SegmentFiles files;
    private final int bufferBytes;
    private final int blockRecordCount;
    private final ByteWriter frameHeader = new ByteWriter();
    private final RecentFrames recentFrames = new RecentFrames();
    private final TailFrames tailFrames = new TailFrames();
    /** The shards of a worker share an encoder, so that its buffers stay in the cache. */
    private static final ThreadLocal<BlockEncoder> ENCODER = ThreadLocal.withInitial(BlockEncoder::new);

    /** Immutable, because views share it. */
    private List<HistoryState.SegmentEnd> segmentEnds = List.of();

    /**
     * The unwritten buffers, ending with {@code buffer}, after the last written one, because most reads are of recent records.
     * Immutable, because views share it.
     */
    private List<PageBuffer> buffers = List.of();

    private OpenBlock openBlock;

    /** Whether another thread may read {@code openBlock}, whose memory then cannot be reused. */
    private boolean openBlockShared;

    private PageBuffer buffer;
    private long firstPage;
    private volatile long writtenEndPage;
    private long submittedEndPage;
    private long currentPage;
    private int payloadIndex;
    private long timeMillis;
    private ArchiveCatalog catalog;

    /** 0 if only its size seals a segment. */
    private long sealIntervalMillis;

    public HistoryLog(ShardContext context, SegmentFiles files, HistoryState state) {
        this.context = context;
        this.files = files;
        this.blockRecordCount = context.sizes().blockRecordCount();
        this.bufferBytes = Math.ceilDiv(context.sizes().historyBufferBytes(), Pages.PAGE_BYTES) * Pages.PAGE_BYTES;
        this.firstPage = state.firstPage();
        moveToEnd(state);
    }

    /** Continues from an installed snapshot at {@code logTimeMillis}, whose complete pages are in the files. */
    public void adoptState(HistoryState state, long logTimeMillis) {
        // The next seal dates the snapshot's records with timeMillis.
        timeMillis = Math.max(timeMillis, logTimeMillis);
        boolean leavesGap = state.firstPage() > currentPage;
        moveToEnd(state);
        if (leavesGap) {
            dropPagesBefore(state.firstPage());
        }
    }

    private void moveToEnd(HistoryState state) {
        recentFrames.clear();
        tailFrames.clear();
        currentPage = state.getEndPage();
        writtenEndPage = currentPage;
        submittedEndPage = currentPage;
        payloadIndex = (int) (state.streamEndOffset() % Pages.PAYLOAD_BYTES);
        buffer = new PageBuffer(currentPage, Arrays.copyOf(state.tailPage(), bufferBytes));
        buffers = List.of(buffer);
        openBlock = OpenBlock.fromByteArray(state.openBlock());
        segmentEnds = List.copyOf(state.segmentEnds());
        catalog = state.catalog();
    }

    public SegmentFiles getFiles() {
        return files;
    }

    public long getFirstPage() {
        return firstPage;
    }

    /** Returns the page before which all retained pages have been written to the files. Thread-safe. */
    public long getWrittenEndPage() {
        return writtenEndPage;
    }

    public long getNextOffset() {
        return getStreamEndOffset() + openBlock.size();
    }

    private long getStreamEndOffset() {
        return currentPage * Pages.PAYLOAD_BYTES + payloadIndex;
    }

    public boolean isBacklogged() {
        return buffers.size() > MAX_UNWRITTEN_BUFFERS;
    }

    /** Returns a view that any thread may keep. */
    public HistoryView createView() {
        openBlockShared = true;
        return createLocalView();
    }

    /** Returns a view that is valid until the next append. */
    public HistoryView createLocalView() {
        return new HistoryView(
                files, firstPage, getNextOffset(), segmentEnds, buffers, openBlock.getPrefix(), tailFrames.getFrames());
    }

    /** Returns the record at {@code offset}, or null unless it is retained and in memory. It is valid until the next append. */
    public @Nullable HistoryRecord findBufferedRecord(long offset) {
        Frame frame = offset >= getStreamEndOffset()
                ? new Frame(getStreamEndOffset(), getNextOffset(), openBlock.getPrefix())
                : findBufferedFrame(offset);
        return frame == null
                ? null
                : RecordCursor.restoreKeyHash(
                        frame.records().readSingleRecord((int) (offset - frame.offset())), context.keyHashPredictor());
    }

    private @Nullable Frame findBufferedFrame(long offset) {
        Frame frame = recentFrames.findFrame(offset);
        if (frame == null) {
            HistoryView view = createLocalView();
            // These can be older than the buffers.
            Frame tailFrame = view.findTailFrame(offset);
            if (tailFrame != null) {
                return tailFrame;
            }
            var cursor =
                    new RecordCursor(view.dropPagesBefore(buffers.getFirst().firstPage()), context.keyHashPredictor());
            if (cursor.seekTo(offset)) {
                frame = cursor.getFrame();
                recentFrames.addFrame(frame);
            }
        }
        return frame;
    }

    /** Frees unused frames. Each of {@link #findBufferedRecord} keeps the buffers of its time. */
    public void advanceSecond() {
        recentFrames.clear();
        tailFrames.advanceSecond();
    }

    /** Keeps the newest blocks unencoded for a while, if a scan from {@code offset} has followed them. */
    public void recordScan(long offset) {
        tailFrames.recordScan(getNextOffset() - offset);
    }

    public ArchiveCatalog getCatalog() {
        return catalog;
    }

    public void setCatalog(ArchiveCatalog newCatalog) {
        catalog = newCatalog;
    }

    public void setSealInterval(long intervalMillis) {
        sealIntervalMillis = intervalMillis;
    }

    /** Returns whether an entry at {@code logTimeMillis} would seal a segment. */
    public boolean isSealDue(long logTimeMillis) {
        return sealIntervalMillis > 0
                && getSealPeriod(logTimeMillis) > getSealPeriod(timeMillis)
                && currentPage
                        > (segmentEnds.isEmpty()
                                ? firstPage
                                : segmentEnds.getLast().endPage());
    }

    /** The salt is equal on a shard's replicas, and staggers the uploads of different shards. */
    private long getSealPeriod(long logTimeMillis) {
        return (logTimeMillis + Math.floorMod(context.directory().getSalt(), sealIntervalMillis)) / sealIntervalMillis;
    }

    private void addSegmentEnd() {
        segmentEnds = Stream.concat(
                        segmentEnds.stream(), Stream.of(new HistoryState.SegmentEnd(currentPage, timeMillis)))
                .toList();
    }

    public void advanceTime(long logTimeMillis) {
        if (isSealDue(logTimeMillis)) {
            long endPage = currentPage;
            addSegmentEnd();
            submitCompletePages();
            context.submitTask(context.queues().history(), () -> files.startFile(endPage));
        }
        timeMillis = Math.max(timeMillis, logTimeMillis);
    }

    /** Appends a record without a row. {@code keyHash} is 0 unless it is {@code indexed}. */
    public long appendContent(boolean indexed, long keyHash, ByteWriter content) {
        if (openBlock.size() > 0) {
            return appendRow(
                    indexed,
                    keyHash,
                    HistoryRecord.NO_ROW,
                    HistoryRecord.EMPTY_ROW,
                    0,
                    content.getArray(),
                    content.size());
        }
        frameHeader.clear();
        frameHeader.writeVarLong(2L * content.size() + (indexed ? 1 : 0));
        if (indexed) {
            frameHeader.writeLong(keyHash);
        }
        return appendFrame(content);
    }

    public long appendRow(
            boolean indexed, long keyHash, int rowType, long[] row, int rowWidth, byte[] content, int contentLength) {
        long offset = getNextOffset();
        openBlock.addRecord(indexed, keyHash, rowType, row, rowWidth, content, contentLength);
        if (openBlock.isFull() || openBlock.size() == blockRecordCount) {
            storeOpenBlock();
        }
        return offset;
    }

    private void storeOpenBlock() {
        ByteWriter block = ENCODER.get().encodeBlock(openBlock.getPrefix());
        frameHeader.clear();
        frameHeader.writeRaw(Frame.BLOCK_MARKER, 0, Frame.BLOCK_MARKER.length);
        frameHeader.writeVarLong(block.size());
        long offset = appendFrame(block);
        if (tailFrames.tryAddBlock(offset, getStreamEndOffset(), openBlock, timeMillis) || openBlockShared) {
            openBlock = openBlock.createSuccessor();
            openBlockShared = false;
        } else {
            openBlock.clear();
        }
    }

    private long appendFrame(ByteWriter content) {
        long offset = getStreamEndOffset();
        int pageStart = buffer.getPageStart(currentPage);
        if (Pages.getFirstRecordIndex(buffer.bytes(), pageStart) < 0) {
            Pages.setFirstRecordIndex(buffer.bytes(), pageStart, payloadIndex);
        }
        appendBytes(frameHeader);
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
            addSegmentEnd();
        }
        if (currentPage == buffer.getEndPage()) {
            submitCompletePages();
            buffer = new PageBuffer(currentPage, new byte[bufferBytes]);
            buffers = Stream.concat(buffers.stream(), Stream.of(buffer)).toList();
        }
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
        return new HistoryState(
                        firstPage,
                        getStreamEndOffset(),
                        tailPage,
                        segmentEnds,
                        openBlock.toByteArray(ENCODER.get()),
                        catalog)
                .dropPagesBefore(firstIncludedPage);
    }

    /** Deletes expired segments. The durable checkpoint must not include them. */
    public void dropPagesBefore(long page) {
        if (page > firstPage) {
            firstPage = page;
            recentFrames.clear();
            tailFrames.clear();
            segmentEnds = HistoryState.dropSegmentEndsBefore(segmentEnds, page, catalog);
            context.submitAfterReads(context.queues().history(), () -> files.deleteSegmentsBefore(page));
        }
    }
}
