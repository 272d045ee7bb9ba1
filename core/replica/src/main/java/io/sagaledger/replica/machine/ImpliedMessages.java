package io.sagaledger.replica.machine;

/** Collects, among the {@link IrrevocableMessage}s that a shard has sent so far, those that one output implies. */
public interface ImpliedMessages {
    /** The log time that selects all messages. */
    long ANY_TIME = Long.MAX_VALUE;

    void addOperation(long entityKey, long operationKey);

    /** Adds the messages of {@code entityKey} whose log time is at most {@code maxTimeMillis}. */
    void addEntity(long entityKey, long maxTimeMillis);

    /** Adds the messages whose log time is at most {@code maxTimeMillis}. */
    void addUntilTime(long maxTimeMillis);

    /** Adds the messages of the log entries that started before the history reached {@code endOffset}. */
    void addBeforeOffset(long endOffset);

    default void addAll() {
        addUntilTime(ANY_TIME);
    }
}
