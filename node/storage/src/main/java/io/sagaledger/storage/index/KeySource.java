package io.sagaledger.storage.index;

import java.util.function.LongConsumer;

/** A table or run: the keys of one history range. */
interface KeySource {
    long getStartOffset();

    /** Passes the offsets of the entries with {@code fingerprint} to {@code consumer}, in any order. */
    void findOffsets(long fingerprint, LongConsumer consumer);
}
