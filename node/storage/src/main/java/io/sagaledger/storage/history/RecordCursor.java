package io.sagaledger.storage.history;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryRecord;
import io.sagaledger.replica.machine.KeyHashPredictor;
import io.sagaledger.storage.block.BlockRecords;
import io.sagaledger.storage.block.OpenBlock;
import io.sagaledger.storage.file.Checksums;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the records of a view. Record {@code n} of a frame has the frame's offset plus {@code n}, and the open block is the last
 * frame. Any method may throw {@link DamagedPageException}.
 */
public final class RecordCursor implements HistoryReader.ScannedRecord {
    /** Each includes the log time of at least one record. Issued event cursors depend on these values. */
    private static final int CHECKSUM_WINDOW_BYTES = 256;

    private static final int CHECKSUM_WINDOW_RECORDS = 8;

    private final HistoryView view;
    private final KeyHashPredictor keyHashPredictor;
    private final FrameReader frames;

    /** The frame that was read last. It has the current record. */
    private Frame frame;

    private int recordIndex;
    private long nextOffset;

    public RecordCursor(HistoryView view, KeyHashPredictor keyHashPredictor) {
        this.keyHashPredictor = keyHashPredictor;
        this.view = view;
        frames = new FrameReader(view);
        frame = frames.readFrame(view.getStreamEndOffset());
    }

    /** Positions the cursor before the first frame that starts in or after {@code firstPage}, which must be retained. */
    public void seekToPage(long firstPage) {
        nextOffset = view.getStreamEndOffset();
        for (long page = firstPage; Pages.getStartOffset(page) < nextOffset; page++) {
            nextOffset = Math.min(nextOffset, frames.findFirstFrameOffset(page));
        }
    }

    /**
     * Positions the cursor before the record at {@code offset}, or returns false if retention dropped it. Offsets can come from clients'
     * cursors, so the frame boundaries of the page are checked.
     *
     * @throws MalformedDataException if no record has that offset
     */
    public boolean seekTo(long offset) {
        if (offset > 0 && offset < view.endOffset()) {
            if (offset < view.getFirstOffset() || !(frame.containsOffset(offset) || loadFrameAround(offset))) {
                return false;
            }
            if (frame.containsOffset(offset)) {
                nextOffset = offset;
                return true;
            }
        }
        throw new MalformedDataException("no history record starts at offset=" + offset);
    }

    /** Loads the frame that has {@code offset}, if any does. Returns false if that frame can have started in a dropped page. */
    private boolean loadFrameAround(long offset) {
        Frame tailFrame = view.findTailFrame(offset);
        if (tailFrame != null && tailFrame.offset() >= view.getFirstOffset()) {
            frame = tailFrame;
            return true;
        }
        long frameOffset = view.getStreamEndOffset();
        if (offset < frameOffset) {
            long page = Pages.getPage(offset);
            frameOffset = frames.findFirstFrameOffset(page);
            if (frameOffset > offset && Pages.getPage(Math.max(0, offset - OpenBlock.MAX_RECORD_COUNT)) < page) {
                if (page == view.firstPage()) {
                    return false;
                }
                frameOffset = frames.findFirstFrameOffset(page - 1);
            }
        }
        while (frameOffset <= offset) {
            frame = frames.readFrame(frameOffset);
            frameOffset = frame.endOffset();
        }
        return true;
    }

    /** Moves to the next record, or returns false at the end of the view. */
    public boolean moveToNext() {
        if (nextOffset >= view.endOffset()) {
            return false;
        }
        if (!frame.containsOffset(nextOffset)) {
            frame = frames.readFrame(nextOffset);
        }
        recordIndex = (int) (nextOffset - frame.offset());
        nextOffset = frame.containsOffset(nextOffset + 1) ? nextOffset + 1 : frame.endOffset();
        return true;
    }

    @Override
    public long getOffset() {
        return frame.offset() + recordIndex;
    }

    public long getNextOffset() {
        return nextOffset;
    }

    /** Returns the offset from which the history must be retained for {@link #moveToNext}. */
    public long getNextFrameOffset() {
        return frame.containsOffset(nextOffset) ? frame.offset() : nextOffset;
    }

    @Override
    public boolean isIndexed() {
        return frame.records().isIndexed(recordIndex);
    }

    @Override
    public int getRowType() {
        return frame.records().getRowType(recordIndex);
    }

    @Override
    public long readColumn(int column) {
        return frame.records().readColumn(recordIndex, column);
    }

    @Override
    public HistoryRecord readRecord() {
        return restoreKeyHash(frame.records().readRecord(recordIndex), keyHashPredictor);
    }

    /** Returns the frame of the last {@link #seekTo} or {@link #moveToNext}. */
    Frame getFrame() {
        return frame;
    }

    static HistoryRecord restoreKeyHash(HistoryRecord stored, KeyHashPredictor keyHashPredictor) {
        if (!stored.indexed() || !stored.hasRow()) {
            return stored;
        }
        long keyHash = stored.keyHash() ^ keyHashPredictor.predictKeyHash(stored.row());
        return new HistoryRecord(true, keyHash, stored.rowType(), stored.row(), stored.content());
    }

    /** Implements {@link HistoryReader#computeChecksumBefore}. The result does not change when the open block is stored. */
    public int computeChecksumBefore(long offset) {
        if (offset > view.endOffset() || offset < view.getFirstOffset()) {
            return HistoryReader.UNKNOWN_CHECKSUM;
        }
        if (offset == view.endOffset()) {
            frame = frames.readFrame(view.getStreamEndOffset());
        } else if (!seekTo(offset)) {
            return HistoryReader.UNKNOWN_CHECKSUM;
        }
        byte[] window = offset == frame.offset()
                ? copyBytesBefore(offset)
                : copyRecordsBefore(frame.records(), (int) (offset - frame.offset()));
        return window == null
                ? HistoryReader.UNKNOWN_CHECKSUM
                : Checksums.computeChecksum(0, window, 0, window.length) | 1;
    }

    private byte @Nullable [] copyBytesBefore(long offset) {
        long startOffset = Math.max(Pages.FIRST_RECORD_OFFSET, offset - CHECKSUM_WINDOW_BYTES);
        return startOffset < view.getFirstOffset() ? null : frames.copyBytes(startOffset, (int) (offset - startOffset));
    }

    private static byte[] copyRecordsBefore(BlockRecords records, int endIndex) {
        ByteWriter window = new ByteWriter();
        for (int index = Math.max(0, endIndex - CHECKSUM_WINDOW_RECORDS); index < endIndex; index++) {
            HistoryRecord record = records.readRecord(index);
            ByteReader content = record.content();
            window.writeLong(record.keyHash());
            window.writeVarLongs(record.row());
            window.writeBytes(content.getArray(), content.getPosition(), content.getRemaining());
        }
        return window.toByteArray();
    }
}
