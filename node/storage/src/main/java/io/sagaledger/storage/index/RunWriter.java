package io.sagaledger.storage.index;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.ColumnCodec;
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
    private final OffsetRange range;
    private final long[] gapEntries = new long[2 * RunBlocks.MAX_ENTRY_COUNT];
    private final ByteWriter block = new ByteWriter();
    private final LongStream.Builder blockFingerprints = LongStream.builder();
    private final EntryCursor[] inputs;

    /** The current fingerprint of each input followed by the input's index, so that a branch-free minimum selects both. */
    private final long[] heads;

    /** All offsets of {@code inputs} are in {@code range}. */
    RunWriter(ChunkWriter chunks, BloomFilter filter, OffsetRange range, List<EntryCursor> inputs) {
        this.range = range;
        this.chunks = chunks;
        this.filter = filter;
        this.inputs = inputs.toArray(EntryCursor[]::new);
        this.heads = new long[inputs.size()];
    }

    /** Writes all blocks and returns their number of entries. */
    long writeBlocks() throws IOException {
        Arrays.setAll(heads, this::readHead);
        long keyCount = 0;
        while (hasEntries()) {
            block.clear();
            keyCount += fillBlock();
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
        return (findLowestHead() >>> INPUT_INDEX_BITS) != EntryCursor.END;
    }

    private int fillBlock() {
        int offsetBits = RunBlocks.getOffsetBits(range);
        long firstFingerprint = findLowestHead() >>> INPUT_INDEX_BITS;
        long previousFingerprint = firstFingerprint;
        int gapBits = 0;
        int entryCount = 0;
        while (true) {
            long head = findLowestHead();
            long fingerprint = head >>> INPUT_INDEX_BITS;
            long gap = fingerprint - previousFingerprint;
            int neededGapBits = Math.max(gapBits, ColumnCodec.getWidth(gap));
            if (fingerprint == EntryCursor.END || !RunBlocks.hasRoom(entryCount + 1, neededGapBits + offsetBits)) {
                break;
            }
            int input = (int) head & (MAX_INPUT_COUNT - 1);
            gapEntries[2 * entryCount] = gap;
            gapEntries[2 * entryCount++ + 1] = inputs[input].getOffset();
            gapBits = neededGapBits;
            previousFingerprint = fingerprint;
            filter.addFingerprint(fingerprint);
            heads[input] = readHead(input);
        }
        blockFingerprints.add(firstFingerprint);
        RunBlocks.writeBlock(firstFingerprint, gapEntries, entryCount, gapBits, range, block);
        return entryCount;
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
