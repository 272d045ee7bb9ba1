package io.sagaledger.storage.history;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.replica.machine.HistoryRecord;
import io.sagaledger.storage.block.BlockRecords;
import io.sagaledger.storage.block.StoredBlock;

/** Reads the frames of a view from its pages. Any method may throw {@link DamagedPageException}. */
final class FrameReader {
    private static final int VARINT_PAYLOAD_BITS = 7;
    private static final int VARINT_PAYLOAD_MASK = 0x7F;

    private final HistoryView view;
    private final PageLoader loader;

    // The loaded page: its array, its start in the array, and the offset of its first payload byte.
    private byte[] bytes = {};
    private int pageStart;
    private long pageOffset = -Pages.PAYLOAD_BYTES;

    /** The offset of the next byte of the header that is being read. */
    private long headerOffset;

    FrameReader(HistoryView view) {
        this.view = view;
        loader = new PageLoader(view);
    }

    /** Returns the offset of the first frame that starts in {@code page}, or Long.MAX_VALUE. */
    long findFirstFrameOffset(long page) {
        loadOffset(page * Pages.PAYLOAD_BYTES);
        int payloadIndex = Pages.getFirstRecordIndex(bytes, pageStart);
        return payloadIndex < 0 ? Long.MAX_VALUE : pageOffset + payloadIndex;
    }

    /** Returns the open block if {@code offset} is the end of the stream. */
    Frame readFrame(long offset) {
        if (offset == view.getStreamEndOffset()) {
            return new Frame(offset, view.endOffset(), view.openRecords());
        }
        Frame tailFrame = view.findTailFrame(offset);
        if (tailFrame != null) {
            return tailFrame;
        }
        headerOffset = offset;
        long header = readVarLong();
        boolean block = header == 0 && headerOffset - offset == Frame.BLOCK_MARKER.length;
        boolean indexed = (header & 1) != 0;
        long bodyLength = block ? readVarLong() : (header >>> 1) + (indexed ? Long.BYTES : 0);
        long bodyOffset = headerOffset;
        if (bodyLength < 0 || bodyLength > view.getStreamEndOffset() - bodyOffset) {
            throw new MalformedDataException("history record at offset=%d extends past endOffset=%d"
                    .formatted(offset, view.getStreamEndOffset()));
        }
        return new Frame(
                offset,
                bodyOffset + bodyLength,
                block
                        ? new StoredBlock((start, length) -> copyBytes(bodyOffset + start, length), (int) bodyLength)
                        : new SingleRecord(indexed, bodyOffset, (int) bodyLength));
    }

    /** Returns retained bytes of the stream. */
    byte[] copyBytes(long startOffset, int length) {
        byte[] copy = new byte[length];
        int copiedBytes = 0;
        while (copiedBytes < length) {
            int payloadIndex = loadOffset(startOffset + copiedBytes);
            int partLength = Math.min(length - copiedBytes, Pages.PAYLOAD_BYTES - payloadIndex);
            System.arraycopy(bytes, pageStart + payloadIndex, copy, copiedBytes, partLength);
            copiedBytes += partLength;
        }
        return copy;
    }

    private long readVarLong() {
        long value = 0;
        int shift = 0;
        byte next;
        do {
            int payloadIndex = loadOffset(headerOffset++);
            next = bytes[pageStart + payloadIndex];
            value |= (long) (next & VARINT_PAYLOAD_MASK) << shift;
            shift += VARINT_PAYLOAD_BITS;
        } while (next < 0);
        return value;
    }

    /** Loads the page that holds {@code offset}, and returns the index of {@code offset} in its payload. */
    private int loadOffset(long offset) {
        if (offset < pageOffset || offset >= pageOffset + Pages.PAYLOAD_BYTES) {
            long page = Pages.getPage(offset);
            PageBuffer buffer = loader.loadPage(page);
            bytes = buffer.bytes();
            pageStart = buffer.getPageStart(page);
            pageOffset = page * Pages.PAYLOAD_BYTES;
        }
        return (int) (offset - pageOffset);
    }

    private final class SingleRecord implements BlockRecords {
        private final boolean indexed;
        private final long bodyOffset;
        private final int bodyLength;

        SingleRecord(boolean indexed, long bodyOffset, int bodyLength) {
            this.indexed = indexed;
            this.bodyOffset = bodyOffset;
            this.bodyLength = bodyLength;
        }

        @Override
        public int size() {
            return 1;
        }

        @Override
        public int getRowType(int index) {
            return HistoryRecord.NO_ROW;
        }

        @Override
        public boolean isIndexed(int index) {
            return indexed;
        }

        @Override
        public HistoryRecord readRecord(int index) {
            ByteReader body = new ByteReader(copyBytes(bodyOffset, bodyLength));
            return new HistoryRecord(indexed, indexed ? body.readLong() : 0, body);
        }
    }
}
