package io.sagaledger.consensus;

/** Calls from the state machines to consensus. The runtime queues them in FIFO order. */
public interface ConsensusCommands {
    /**
     * Appends a non-empty {@code payload} if this node still leads {@code group} in {@code term}. Once one proposal of
     * a term is dropped, all later ones are too and the term ends soon.
     */
    void proposeEntry(int group, long term, byte[] payload);

    /** Requests {@link ConsensusListener#onReadBarrier}. Tokens increase per group. */
    void requestReadBarrier(int group, long token);

    /** Reports that a checkpoint at {@code index} is durable. */
    void compactLog(int group, long index);

    /** Reports that a peer's checkpoint is durable here and that the state machine now stands at {@code index}. */
    void onSnapshotInstalled(int group, long index, long term, long timeMillis);

    /** Reports that the requested snapshot was not installed and that the state machine is unchanged. */
    void onSnapshotFailed(int group);

    /** Reports whether failed reads or a backlog of writes would make this replica refuse work as the leader. */
    void setStorageFault(int group, boolean faulty);

    /** Reports that entries up to {@code index} are applied. Delivery pauses while too many bytes are unapplied. */
    void onApplied(int group, long index);
}
