package io.sagaledger.storage.index;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.storage.file.ChunkWriter;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;

/** Writes the blocks of a run file, and collects its summary. */
final class RunWriter {
    private final ChunkWriter chunks;
    private final BloomFilter filter;
    private final MergedEntries entries;
    private final LongStream.Builder blockFingerprints = LongStream.builder();

    /** All offsets of the sorted {@code inputs} are in {@code range}. */
    RunWriter(ChunkWriter chunks, BloomFilter filter, OffsetRange range, List<EntryCursor> inputs) {
        this.chunks = chunks;
        this.filter = filter;
        entries = new MergedEntries(inputs, range);
    }

    /** Writes all blocks and returns their number of entries. */
    long writeBlocks() throws IOException {
        ByteWriter block = new ByteWriter();
        long keyCount = 0;
        while (hasEntries()) {
            block.clear();
            blockFingerprints.add(entries.peekFingerprint());
            keyCount += entries.writeBlock(EntryCursor.END, filter::addFingerprint, block);
            while (block.size() < RunBlocks.BLOCK_BYTES && hasEntries()) {
                block.writeByte(0);
            }
            chunks.writeChunk(block);
        }
        return keyCount;
    }

    /** Call it once, after {@link #writeBlocks}. */
    RunSummary buildSummary() {
        return new RunSummary(blockFingerprints.build().toArray(), filter);
    }

    private boolean hasEntries() {
        return entries.peekFingerprint() != EntryCursor.END;
    }
}
