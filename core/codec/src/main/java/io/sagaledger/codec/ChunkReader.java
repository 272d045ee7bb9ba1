package io.sagaledger.codec;

import java.util.function.Supplier;

/** Reads the items of a {@link ChunkWriter}. It requests a chunk only when an item needs it. */
public final class ChunkReader {
    private final Supplier<ByteReader> chunks;
    private ByteReader chunk = new ByteReader(new byte[0]);

    public ChunkReader(Supplier<ByteReader> chunks) {
        this.chunks = chunks;
    }

    /** Returns the reader for the next item. */
    public ByteReader beginItem() {
        if (!chunk.hasRemaining()) {
            chunk = chunks.get();
        }
        return chunk;
    }

    /** Reassembles what {@link ChunkWriter#writeLargeItem} wrote. */
    public ByteReader readLargeItem() {
        int size = beginItem().readVarInt();
        ByteWriter content = new ByteWriter();
        while (content.size() < size) {
            ByteReader piece = beginItem().readSlice();
            content.writeRaw(piece.getArray(), piece.getPosition(), piece.getRemaining());
        }
        return new ByteReader(content.getArray(), 0, size);
    }
}
