package io.sagaledger.replica.machine;

/** Reads the log time at which a history record was appended. Thread-safe. */
@FunctionalInterface
public interface RecordTimeReader {
    long NO_TIME = -1;

    /** Returns {@link #NO_TIME} for a record that stores none. May advance the content of {@code record}. */
    long readTimeMillis(HistoryRecord record);
}
