package io.sagaledger.consensus;

/**
 * Settings of one {@link ConsensusNode}.
 *
 * @param bootNonce a random value that differs at every process start; also seeds the election jitter
 * @param retainedLogBytes per group, how many bytes of checkpointed entries stay in memory for lagging peers
 * @param unappliedBytes per group, how many bytes may be delivered but not yet applied
 * @param windowBytes per group and follower, how many bytes may be sent but not yet acknowledged
 * @param logMemory bounds the entries of all groups together
 */
public record ConsensusConfig(
        int nodeId, long bootNonce, long retainedLogBytes, long unappliedBytes, long windowBytes, LogMemory logMemory) {
    private static final long MEBIBYTE = 1 << 20;

    /** Has no limit on the sum of the logs. */
    public ConsensusConfig(int nodeId, long bootNonce, long retainedLogBytes, long unappliedBytes, long windowBytes) {
        this(nodeId, bootNonce, retainedLogBytes, unappliedBytes, windowBytes, new LogMemory(_ -> Long.MAX_VALUE));
    }

    public static ConsensusConfig createDefault(int nodeId, long bootNonce) {
        return new ConsensusConfig(nodeId, bootNonce, 8 * MEBIBYTE, 4 * MEBIBYTE, 8 * MEBIBYTE);
    }

    public ConsensusConfig limitLogs(long maxRetainedBytes, LogMemory newLogMemory) {
        return new ConsensusConfig(
                nodeId,
                bootNonce,
                Math.min(retainedLogBytes, maxRetainedBytes),
                unappliedBytes,
                windowBytes,
                newLogMemory);
    }
}
