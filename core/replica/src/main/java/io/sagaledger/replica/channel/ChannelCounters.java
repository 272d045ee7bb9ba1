package io.sagaledger.replica.channel;

import java.util.stream.IntStream;

/** The replicated counters that each message to or from a peer touches. Those of one peer are adjacent, so that they cost one cache miss. */
final class ChannelCounters {
    static final int LAST_SEQUENCE = 0;
    static final int TRIMMED_SEQUENCE = 1;
    static final int APPLIED_SEQUENCE = 2;

    /** The epoch of the last epoch marker that was sent. */
    static final int SENT_EPOCH = 3;

    private static final int COLUMN_COUNT = 4;

    private final long[] values;

    ChannelCounters(int peerCount) {
        this(new long[peerCount * COLUMN_COUNT]);
    }

    private ChannelCounters(long[] values) {
        this.values = values;
    }

    int getPeerCount() {
        return values.length / COLUMN_COUNT;
    }

    long get(int peer, int column) {
        return values[peer * COLUMN_COUNT + column];
    }

    void set(int peer, int column, long value) {
        values[peer * COLUMN_COUNT + column] = value;
    }

    long incrementAndGet(int peer, int column) {
        return ++values[peer * COLUMN_COUNT + column];
    }

    long[] copyColumn(int column) {
        return IntStream.range(0, getPeerCount())
                .mapToLong(peer -> get(peer, column))
                .toArray();
    }

    void setColumn(int column, long[] columnValues) {
        for (int peer = 0; peer < columnValues.length; peer++) {
            set(peer, column, columnValues[peer]);
        }
    }

    ChannelCounters copy() {
        return new ChannelCounters(values.clone());
    }
}
