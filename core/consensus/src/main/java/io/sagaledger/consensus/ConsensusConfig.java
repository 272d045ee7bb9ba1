package io.sagaledger.consensus;

/**
 * Settings of one {@link ConsensusNode}.
 *
 * @param bootNonce a random value that differs at every process start; also seeds the election jitter
 * @param retainedLogBytes per group, how many bytes of checkpointed entries stay in memory for lagging peers
 * @param unappliedBytes per group, how many bytes may be delivered but not yet applied
 * @param windowBytes per group and follower, how many bytes may be sent but not yet acknowledged
 * @param catchUpBytes per led group, how many bytes of checkpointed entries stay in memory for a follower that is catching up
 * @param backlogBytes per group, the committed but unapplied bytes at which a replica stops accepting entries
 */
public record ConsensusConfig(
        int nodeId, long bootNonce, long retainedLogBytes, long unappliedBytes, long windowBytes, long catchUpBytes, long backlogBytes) {
    private static final long MEBIBYTE = 1 << 20;

    /** Derives the limits on a lagging replica from the windows. */
public ConsensusConfig(int nodeId, long bootNonce, long retainedLogBytes, long unappliedBytes, long windowBytes) { this(nodeId, bootNonce, retainedLogBytes, unappliedBytes, windowBytes, 8 * windowBytes, 16 * unappliedBytes); }

public static ConsensusConfig createDefault(int nodeId, long bootNonce) {
        return new ConsensusConfig(nodeId, bootNonce, 8 * MEBIBYTE, 4 * MEBIBYTE, 8 * MEBIBYTE);
    }

/** Limits the log in memory beyond the entries since the checkpoint, given each group's share of the heap. */
public ConsensusConfig limitLogMemory(long groupHeapBytes) {
// A node leads one group in SITE_COUNT, so the entries for followers take at most a quarter of all shares.
return new ConsensusConfig(nodeId, bootNonce, Math.min(retainedLogBytes, groupHeapBytes / 10), unappliedBytes, windowBytes, Math.min(catchUpBytes, groupHeapBytes * NodeIds.SITE_COUNT / 4), Math.min(backlogBytes, groupHeapBytes / 4));
}
}
