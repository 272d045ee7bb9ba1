package io.sagaledger.consensus;

/** Identifies a log entry, such as the last one that a checkpoint includes. */
public record LogPosition(long index, long term, long timeMillis) {
    /** The position before the first entry: the state machine is in its initial state. */
    public static final LogPosition INITIAL = new LogPosition(0, 0, 0);
}
