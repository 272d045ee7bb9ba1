package io.sagaledger.consensus;

/** The node's write-ahead log. No method blocks. Syncs are reported to {@link ConsensusNode#onWalSynced}. */
public interface WalWriter {
    /**
     * Appends one record, the concatenation of {@code header} and {@code payload}. Neither array is modified later.
     *
     * @return the record's position: positive and greater than that of every earlier record, such as its end offset
     */
    long appendRecord(byte[] header, byte[] payload);

    /** Asks for every record appended so far to be synced. Called at most once per flush. */
    void requestSync();

    /** Allows any prefix of the records whose positions are less than {@code position} to be deleted. */
    void releaseBefore(long position);
}
