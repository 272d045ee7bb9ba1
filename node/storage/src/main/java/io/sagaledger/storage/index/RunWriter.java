package io.sagaledger.storage.index;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.storage.file.ChunkWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** Merges sorted inputs into the blocks of a run file. */
final class RunWriter {
    private static final int INPUT_INDEX_BITS = 8;

    static final int MAX_INPUT_COUNT = 1 << INPUT_INDEX_BITS;

    private final ChunkWriter chunks;
    private final BloomFilter filter;
    private final ByteWriter block = new ByteWriter();
    private final LongStream.Builder blockFingerprints = LongStream.builder();
    private final EntryCursor[] inputs;

    /** The current fingerprint of each input followed by the input's index, so that a branch-free minimum selects both. */
    private final long[] heads;

    RunWriter(ChunkWriter chunks, BloomFilter filter, List<EntryCursor> inputs) {
        this.chunks = chunks;
        this.filter = filter;
        this.inputs = inputs.toArray(EntryCursor[]::new);
        this.heads = new long[inputs.size()];
    }

    /** Writes all blocks and returns their number of entries. */
    long writeBlocks() throws IOException {
        Arrays.setAll(heads, this::readHead);
        long keyCount = 0;
        for (int entryCount = fillBlock(); entryCount > 0; entryCount = fillBlock()) {
            chunks.writeChunk(block);
            keyCount += entryCount;
        }
        return keyCount;
    }

    /** Call it once, after {@link #writeBlocks}. */
    RunSummary buildSummary() {
        return new RunSummary(blockFingerprints.build().toArray(), filter);
    }

    private int fillBlock() {
        block.clear();
        for (int entryCount = 0; entryCount < Run.ENTRIES_PER_BLOCK; entryCount++) {
            long head = findLowestHead();
            long fingerprint = head >>> INPUT_INDEX_BITS;
            if (fingerprint == EntryCursor.END) {
                return entryCount;
            }
            if (entryCount == 0) {
                blockFingerprints.add(fingerprint);
            }
            int input = (int) head & (MAX_INPUT_COUNT - 1);
            Run.writeEntry(block, fingerprint, inputs[input].getOffset());
            filter.addFingerprint(fingerprint);
            heads[input] = readHead(input);
        }
        return Run.ENTRIES_PER_BLOCK;
    }

    private long findLowestHead() {
        long lowest = Long.MAX_VALUE;
        for (long head : heads) {
            lowest = Math.min(lowest, head);
        }
        return lowest;
    }

    private long readHead(int input) {
        return (inputs[input].readNextFingerprint() << INPUT_INDEX_BITS) | input;
    }
}
