package io.sagaledger.storage.index;

/** The 48-bit digests of key hashes that the index stores. A match is confirmed against the key hash in the record. */
final class Fingerprints {
    static final int BITS = 48;

    private Fingerprints() {}

    static long computeFingerprint(long keyHash) {
        return mixBits(keyHash) >>> (Long.SIZE - BITS);
    }

    /** Maps fingerprints uniformly and in order to the integers from 0 up to but excluding {@code size}. */
    static int scaleToRange(long fingerprint, int size) {
        return (int) (((fingerprint >>> (BITS - Integer.SIZE)) * size) >>> Integer.SIZE);
    }

    /** The finalizer of SplitMix64. */
    static long mixBits(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }
}
