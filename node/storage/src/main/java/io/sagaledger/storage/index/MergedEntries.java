package io.sagaledger.storage.index;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.ColumnCodec;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;

/** Merges sorted inputs into {@link RunBlocks}. */
final class MergedEntries {
    private static final int INPUT_INDEX_BITS = 8;
    static final int MAX_INPUT_COUNT = 1 << INPUT_INDEX_BITS;

    private final OffsetRange range;
    private final long[] gapEntries = new long[2 * RunBlocks.MAX_ENTRY_COUNT];
    private final EntryCursor[] inputs;

    /** The current fingerprint of each input followed by the input's index, so that a branch-free minimum selects both. */
    private final long[] heads;

    /** All offsets of {@code inputs} are in {@code range}. */
    MergedEntries(List<EntryCursor> inputs, OffsetRange range) {
        if (inputs.size() > MAX_INPUT_COUNT) {
            throw new IllegalArgumentException("inputCount=%d exceeds %d".formatted(inputs.size(), MAX_INPUT_COUNT));
        }
        this.range = range;
        this.inputs = inputs.toArray(EntryCursor[]::new);
        heads = new long[inputs.size()];
        Arrays.setAll(heads, this::readHead);
    }

    /** Returns the fingerprint of the next entry, or {@link EntryCursor#END}. */
    long peekFingerprint() {
        return findLowestHead() >>> INPUT_INDEX_BITS;
    }

    void skipEntriesBefore(long fingerprint) {
        for (int input = 0; input < heads.length; input++) {
            while ((heads[input] >>> INPUT_INDEX_BITS) < fingerprint) {
                heads[input] = readHead(input);
            }
        }
    }

    /** Writes as many entries below {@code endFingerprint} as fit, passes their fingerprints to {@code observer}, and returns their number. */
    int writeBlock(long endFingerprint, LongConsumer observer, ByteWriter block) {
        int offsetBits = RunBlocks.getOffsetBits(range);
        long firstFingerprint = peekFingerprint();
        long previousFingerprint = firstFingerprint;
        int gapBits = 0;
        int entryCount = 0;
        while (true) {
            long head = findLowestHead();
            long fingerprint = head >>> INPUT_INDEX_BITS;
            long gap = fingerprint - previousFingerprint;
            int neededGapBits = Math.max(gapBits, ColumnCodec.getWidth(gap));
            if (fingerprint >= endFingerprint || !RunBlocks.hasRoom(entryCount + 1, neededGapBits + offsetBits)) {
                break;
            }
            int input = (int) head & (MAX_INPUT_COUNT - 1);
            gapEntries[2 * entryCount] = gap;
            gapEntries[2 * entryCount++ + 1] = inputs[input].getOffset();
            gapBits = neededGapBits;
            previousFingerprint = fingerprint;
            observer.accept(fingerprint);
            heads[input] = readHead(input);
        }
        RunBlocks.writeBlock(firstFingerprint, gapEntries, entryCount, gapBits, range, block);
        return entryCount;
    }

    private long findLowestHead() {
        long lowest = EntryCursor.END << INPUT_INDEX_BITS;
        for (long head : heads) {
            lowest = Math.min(lowest, head);
        }
        return lowest;
    }

    private long readHead(int input) {
        return (inputs[input].readNextFingerprint() << INPUT_INDEX_BITS) | input;
    }
}
