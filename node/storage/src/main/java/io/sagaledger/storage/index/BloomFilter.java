package io.sagaledger.storage.index;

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
        int blockStart = getBlockStart(fingerprint);
        long bitIndexes = Fingerprints.mixBits(fingerprint);
        for (int word = 0; word < WORDS_PER_BLOCK; word++) {
            words[blockStart + word] |= 1L << (bitIndexes >>> (word * BIT_INDEX_BITS));
        }
    }

    /** Has no branch on the loaded words, so that the cache misses of several filters overlap. */
    boolean mightContain(long fingerprint) {
        int blockStart = getBlockStart(fingerprint);
        long bitIndexes = Fingerprints.mixBits(fingerprint);
        long match = 1;
        for (int word = 0; word < WORDS_PER_BLOCK; word++) {
            match &= words[blockStart + word] >>> (bitIndexes >>> (word * BIT_INDEX_BITS));
        }
        return match != 0;
    }

    private int getBlockStart(long fingerprint) {
        long highBits = fingerprint >>> (Fingerprints.BITS - Integer.SIZE);
        return (int) ((highBits * (words.length / WORDS_PER_BLOCK)) >>> Integer.SIZE) * WORDS_PER_BLOCK;
    }
}
