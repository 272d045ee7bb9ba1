package io.sagaledger.storage.file;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.Snapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;

/**
 * Writes a file of checksummed chunks that ends with a footer. It syncs at intervals, because one large writeback would
 * stall the WAL's syncs on the same device.
 */
public final class ChunkWriter {
    static final int FORMAT_VERSION = 1;

    /** The footer's position, the format version and a checksum. */
    static final int TRAILER_BYTES = Long.BYTES + Integer.BYTES + Checksums.BYTES;

    private static final int MAX_BUFFERED_BYTES = 256 << 10;

    private final StorageFile file;
    private final long salt;
    private final int syncIntervalBytes;
    private final ByteWriter buffer = new ByteWriter();
    private long writtenPosition;
    private long syncedPosition;

    public ChunkWriter(StorageFile file, long salt, long startPosition, int syncIntervalBytes) {
        this.file = file;
        this.salt = salt;
        this.syncIntervalBytes = syncIntervalBytes;
        this.writtenPosition = startPosition;
        this.syncedPosition = startPosition;
    }

    /** Returns the bytes that a chunk with {@code contentBytes} of content occupies. */
    public static int getStoredBytes(int contentBytes) {
        return Integer.BYTES + contentBytes + Checksums.BYTES;
    }

    public static int getStoredFooterBytes(int contentBytes) {
        return getStoredBytes(contentBytes) + TRAILER_BYTES;
    }

    public long getPosition() {
        return writtenPosition + buffer.size();
    }

    public void writeChunk(ByteWriter content) throws IOException {
        if (content.size() > ChunkReader.MAX_CHUNK_BYTES) {
            throw new IllegalArgumentException(
                    "chunk size=%d exceeds limit=%d".formatted(content.size(), ChunkReader.MAX_CHUNK_BYTES));
        }
        int start = buffer.size();
        buffer.writeInt(content.size());
        buffer.writeRaw(content.getArray(), 0, content.size());
        appendChecksum(start);
        if (buffer.size() >= Math.min(MAX_BUFFERED_BYTES, syncIntervalBytes)) {
            flushBuffer();
        }
        if (writtenPosition - syncedPosition >= syncIntervalBytes) {
            file.sync();
            syncedPosition = writtenPosition;
        }
    }

    public void writeSnapshot(Snapshot snapshot) throws IOException {
        try {
            snapshot.writeChunks(chunk -> {
                try {
                    writeChunk(chunk);
                } catch (IOException cause) {
                    throw new UncheckedIOException(cause);
                }
            });
        } catch (UncheckedIOException wrapper) {
            throw Objects.requireNonNull(wrapper.getCause());
        }
    }

    /** Completes and syncs the file. */
    public void writeFooter(ByteWriter footer) throws IOException {
        long footerPosition = getPosition();
        writeChunk(footer);
        int start = buffer.size();
        buffer.writeLong(footerPosition);
        buffer.writeInt(FORMAT_VERSION);
        appendChecksum(start);
        flushBuffer();
        file.sync();
    }

    private void appendChecksum(int start) {
        buffer.writeInt(Checksums.computeChecksum(
                salt + writtenPosition + start, buffer.getArray(), start, buffer.size() - start));
    }

    private void flushBuffer() throws IOException {
        file.write(writtenPosition, buffer.getArray(), 0, buffer.size());
        writtenPosition += buffer.size();
        buffer.clear();
    }
}
