package io.sagaledger.storage.index;

/** Iterates over index entries in fingerprint order. */
interface EntryCursor {
    /** Greater than every fingerprint. */
    long END = 1L << Fingerprints.BITS;

    /** Moves to the next entry and returns its fingerprint, or {@link #END}. */
    long readNextFingerprint();

    /** Returns the history offset of the current entry. */
    long getOffset();
}
