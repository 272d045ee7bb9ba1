package io.sagaledger.codec;

import java.util.function.Consumer;

/** Groups a sequence of small items into the chunks of a {@link Snapshot}. No item spans two chunks. */
public final class ChunkWriter {
    private static final int TARGET_CHUNK_BYTES = 256 * 1024;

    private final ByteWriter chunk = new ByteWriter();
    private final Consumer<ByteWriter> chunkSink;

    public ChunkWriter(Consumer<ByteWriter> chunkSink) {
        this.chunkSink = chunkSink;
    }

    /** Returns the writer for the next item, which takes at least one byte. */
    public ByteWriter beginItem() {
        if (chunk.size() >= TARGET_CHUNK_BYTES) {
            flushChunk();
        }
        return chunk;
    }

    /** Writes {@code content} of any size as several items. */
    public void writeLargeItem(ByteWriter content) {
        beginItem().writeVarLong(content.size());
        for (int start = 0; start < content.size(); start += TARGET_CHUNK_BYTES) {
            beginItem().writeBytes(content.getArray(), start, Math.min(TARGET_CHUNK_BYTES, content.size() - start));
        }
    }

    public void flushChunk() {
        if (!chunk.isEmpty()) {
            chunkSink.accept(chunk);
            chunk.clear();
        }
    }
}
