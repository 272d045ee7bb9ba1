package io.sagaledger.storage.index;

import java.util.stream.IntStream;

/**
 * A blocked Bloom filter: a key sets one bit in each of the eight words of one block. The block number grows with the
 * fingerprint, so building the filter of a sorted run writes memory sequentially.
 */
record BloomFilter(long[] words) {
    private static final int WORDS_PER_BLOCK = 8;
    private static final int BIT_INDEX_BITS = 6;

    static BloomFilter create(long keyCount, double bitsPerKey) {
        int blockCount = (int) (keyCount * bitsPerKey / (WORDS_PER_BLOCK * Long.SIZE)) + 1;
        return new BloomFilter(new long[blockCount * WORDS_PER_BLOCK]);
    }

    void addFingerprint(long fingerprint) {
        int blockStart = getBlockStart(fingerprint, words.length);
        long bitIndexes = Fingerprints.mixBits(fingerprint);
        for (int word = 0; word < WORDS_PER_BLOCK; word++) {
            words[blockStart + word] |= 1L << (bitIndexes >>> (word * BIT_INDEX_BITS));
        }
    }

    /** Like {@link #mightContain}, reading only the block of {@code fingerprint} from a file. */
    static boolean probeStoredFilter(StoredWords stored, long fingerprint) {
        int blockStart = getBlockStart(fingerprint, stored.wordCount());
        long[] block = IntStream.range(blockStart, blockStart + WORDS_PER_BLOCK)
                .mapToLong(stored.createReader())
                .toArray();
        return matchesBlock(block, 0, fingerprint);
    }

    /** Reads both cache lines that the block of {@code fingerprint} can span. The result has no meaning. */
    long prefetchBlock(long fingerprint) {
        int blockStart = getBlockStart(fingerprint, words.length);
        return words[blockStart] + words[blockStart + WORDS_PER_BLOCK - 1];
    }

    boolean mightContain(long fingerprint) {
        return matchesBlock(words, getBlockStart(fingerprint, words.length), fingerprint);
    }

    private static boolean matchesBlock(long[] words, int blockStart, long fingerprint) {
        long bitIndexes = Fingerprints.mixBits(fingerprint);
        long match = 1;
        for (int word = 0; word < WORDS_PER_BLOCK; word++) {
            match &= words[blockStart + word] >>> (bitIndexes >>> (word * BIT_INDEX_BITS));
        }
        return match != 0;
    }

    private static int getBlockStart(long fingerprint, int wordCount) {
        return Fingerprints.scaleToRange(fingerprint, wordCount / WORDS_PER_BLOCK) * WORDS_PER_BLOCK;
    }
}
