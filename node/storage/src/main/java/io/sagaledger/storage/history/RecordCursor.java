package io.sagaledger.storage.history;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.LittleEndian;
import io.sagaledger.codec.MalformedDataException;

/** Iterates over the records of a view. Any method may throw {@link DamagedPageException}. */
public final class RecordCursor {
    private static final int VARINT_PAYLOAD_BITS = 7;
    private static final int VARINT_PAYLOAD_MASK = 0x7F;

    private final HistoryView view;
    private final PageLoader loader;

    // The loaded page: its array, its start in the array, and the offset of its first payload byte.
    private byte[] bytes = {};
    private int pageStart;
    private long pageOffset = -Pages.PAYLOAD_BYTES;

    // The current record.
    private long recordOffset;
    private long bodyOffset;
    private long nextOffset;
    private boolean indexed;

    public RecordCursor(HistoryView view) {
        this.view = view;
        this.loader = new PageLoader(view);
    }

    /** Positions the cursor before the first record that starts in or after {@code firstPage}, which must be retained. */
    public void seekToPage(long firstPage) {
        nextOffset = view.endOffset();
        for (long page = firstPage; Pages.getStartOffset(page) < view.endOffset(); page++) {
            long firstRecordOffset = findFirstRecordOffset(Pages.getStartOffset(page));
            if (firstRecordOffset < nextOffset) {
                nextOffset = firstRecordOffset;
                return;
            }
        }
    }

    /**
     * Positions the cursor before the record at {@code offset}. Offsets can come from clients' cursors, so the record
     * boundaries of the page are checked.
     *
     * @throws MalformedDataException if no record starts there
     */
    public void seekTo(long offset) {
        if (offset >= view.getFirstOffset() && offset < view.endOffset()) {
            nextOffset = findFirstRecordOffset(offset);
            while (nextOffset < offset) {
                readHeader();
            }
            if (nextOffset == offset) {
                return;
            }
        }
        throw new MalformedDataException("no history record starts at offset=" + offset);
    }

    /** Moves to the next record, or returns false at the end of the view. */
    public boolean moveToNext() {
        if (nextOffset >= view.endOffset()) {
            return false;
        }
        readHeader();
        return true;
    }

    public long getOffset() {
        return recordOffset;
    }

    public long getNextOffset() {
        return nextOffset;
    }

    public boolean isIndexed() {
        return indexed;
    }

    /** Returns the key hash of the current record, which must be indexed. */
    public long readKeyHash() {
        int payloadIndex = loadOffset(bodyOffset);
        return payloadIndex + Long.BYTES <= Pages.PAYLOAD_BYTES
                ? LittleEndian.getLong(bytes, pageStart + payloadIndex)
                : LittleEndian.getLong(copyRange(bodyOffset, bodyOffset + Long.BYTES), 0);
    }

    public ByteReader readContent() {
        return new ByteReader(copyRange(indexed ? bodyOffset + Long.BYTES : bodyOffset, nextOffset));
    }

    /** Returns the offset of the first record that starts in the page of {@code offset}, or Long.MAX_VALUE. */
    private long findFirstRecordOffset(long offset) {
        loadOffset(offset);
        int payloadIndex = Pages.getFirstRecordIndex(bytes, pageStart);
        return payloadIndex < 0 ? Long.MAX_VALUE : pageOffset + payloadIndex;
    }

    private void readHeader() {
        recordOffset = nextOffset;
        bodyOffset = nextOffset;
        long header = 0;
        int shift = 0;
        byte next;
        do {
            int payloadIndex = loadOffset(bodyOffset++);
            next = bytes[pageStart + payloadIndex];
            header |= (long) (next & VARINT_PAYLOAD_MASK) << shift;
            shift += VARINT_PAYLOAD_BITS;
        } while (next < 0);
        indexed = (header & 1) != 0;
        nextOffset = bodyOffset + (indexed ? Long.BYTES : 0) + (header >>> 1);
        if (nextOffset < bodyOffset || nextOffset > view.endOffset()) {
            throw new MalformedDataException(
                    "history record at offset=%d extends past endOffset=%d".formatted(recordOffset, view.endOffset()));
        }
    }

    /** Returns retained bytes of the record stream, without moving the cursor. */
    public byte[] copyRange(long startOffset, long endOffset) {
        byte[] copy = new byte[Math.toIntExact(endOffset - startOffset)];
        int copiedBytes = 0;
        while (copiedBytes < copy.length) {
            int payloadIndex = loadOffset(startOffset + copiedBytes);
            int length = Math.min(copy.length - copiedBytes, Pages.PAYLOAD_BYTES - payloadIndex);
            System.arraycopy(bytes, pageStart + payloadIndex, copy, copiedBytes, length);
            copiedBytes += length;
        }
        return copy;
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
}
