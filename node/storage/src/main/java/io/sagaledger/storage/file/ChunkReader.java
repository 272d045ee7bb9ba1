package io.sagaledger.storage.file;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.LittleEndian;
import io.sagaledger.codec.MalformedDataException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Reads consecutive chunks that {@link ChunkWriter} wrote. Damage throws {@link MalformedDataException}. */
public final class ChunkReader {
    /** Limits the allocation that a damaged length field can cause. */
    static final int MAX_CHUNK_BYTES = 256 << 20;

    private final StorageFile file;
    private final long salt;
    private final long endPosition;
    private long position;

    public ChunkReader(StorageFile file, long salt, long startPosition, long endPosition) {
        this.file = file;
        this.salt = salt;
        this.position = startPosition;
        this.endPosition = endPosition;
    }

    public static ByteReader readFooter(StorageFile file, long salt) throws IOException {
        byte[] trailer = new byte[ChunkWriter.TRAILER_BYTES];
        long trailerPosition = file.getSize() - trailer.length;
        readVerified(file, salt, trailerPosition, trailer, trailer.length);
        long footerPosition = LittleEndian.getLong(trailer, 0);
        int version = LittleEndian.getInt(trailer, Long.BYTES);
        if (version != ChunkWriter.FORMAT_VERSION || footerPosition < 0) {
            throw new MalformedDataException(
                    "invalid trailer with version=%d, footerPosition=%d".formatted(version, footerPosition));
        }
        return new ChunkReader(file, salt, footerPosition, trailerPosition).readChunk();
    }

    /** Reads {@code chunkCount} consecutive chunks of {@code contentBytes} each with one system call. */
    public static List<ByteReader> readChunksAt(
            StorageFile file, long salt, long position, int contentBytes, int chunkCount) {
        int storedBytes = ChunkWriter.getStoredBytes(contentBytes);
        byte[] stored = new byte[storedBytes * chunkCount];
        readVerified(file, salt, position, stored, storedBytes);
        List<ByteReader> chunks = new ArrayList<>(chunkCount);
        for (int start = 0; start < stored.length; start += storedBytes) {
            chunks.add(new ByteReader(stored, start + Integer.BYTES, contentBytes));
        }
        return chunks;
    }

    public boolean hasChunk() {
        return position < endPosition;
    }

    public ByteReader readChunk() {
        byte[] lengthField = new byte[Integer.BYTES];
        readFully(file, position, lengthField);
        int length = LittleEndian.getInt(lengthField, 0);
        if (length < 0 || length > MAX_CHUNK_BYTES || ChunkWriter.getStoredBytes(length) > endPosition - position) {
            throw new MalformedDataException("invalid chunk length=%d at position=%d".formatted(length, position));
        }
        ByteReader content = readChunksAt(file, salt, position, length, 1).getFirst();
        position += ChunkWriter.getStoredBytes(length);
        return content;
    }

    private static void readFully(StorageFile file, long position, byte[] target) {
        try {
            if (position < 0 || file.read(position, target, 0, target.length) != target.length) {
                throw new MalformedDataException(
                        "cannot read length=%d at position=%d".formatted(target.length, position));
            }
        } catch (IOException error) {
            throw new MalformedDataException(
                    "cannot read length=%d at position=%d".formatted(target.length, position), error);
        }
    }

    /** Fills {@code target} with units of {@code unitBytes} that each end with a checksum. */
    private static void readVerified(StorageFile file, long salt, long position, byte[] target, int unitBytes) {
        readFully(file, position, target);
        for (int start = 0; start < target.length; start += unitBytes) {
            if (!Checksums.hasValidTrailer(salt + position + start, target, start, unitBytes)) {
                throw new MalformedDataException("checksum mismatch at position=" + (position + start));
            }
        }
    }
}
