package io.sagaledger.consensus;

/** Calls from consensus to the state machines. The runtime queues them in FIFO order; they must not re-enter. */
public interface ConsensusListener {
    /** Delivers committed entries in index order. */
    void onCommitted(int group, LogEntry entry);

    void onStatusChanged(int group, GroupStatus status);

    /** Follows the {@link #onCommitted} calls that make reads up to {@code token} linearizable. */
    void onReadBarrier(int group, long token);

    /**
     * Asks for the latest checkpoint of {@code sourceNode} to be installed. Nothing is delivered for {@code group}
     * until exactly one of {@link ConsensusCommands#onSnapshotInstalled} and {@link ConsensusCommands#onSnapshotFailed}
     * answers.
     */
    void onSnapshotNeeded(int group, int sourceNode);

    /** The current log time is {@code Math.floorDiv(monotonicNanos, 1_000_000) + offsetMillis}. */
    void onClusterTime(long offsetMillis);
}
