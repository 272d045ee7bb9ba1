package io.sagaledger.storage.index;

/** Iterates over index entries in fingerprint order, a batch at a time. */
abstract class EntryCursor {
    /** Greater than every fingerprint. */
    static final long END = 1L << Fingerprints.BITS;

    /** The fingerprint and then the offset of each entry of the present batch. */
    protected long[] entries = {};

    private int position;
    private int limit;

    /** Puts the next batch in {@code entries} and returns its size, or -1 after the last batch. */
    protected abstract int loadBatch();

    /** Moves to the next entry and returns its fingerprint, or {@link #END}. */
    final long readNextFingerprint() {
        position += 2;
        while (position >= limit) {
            position = 0;
            limit = 2 * loadBatch();
            if (limit < 0) {
                return END;
            }
        }
        return entries[position];
    }

    /** Returns the history offset of the current entry. */
    final long getOffset() {
        return entries[position + 1];
    }
}
