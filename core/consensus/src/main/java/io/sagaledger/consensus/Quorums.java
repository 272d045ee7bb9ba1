package io.sagaledger.consensus;

import static io.sagaledger.consensus.NodeIds.QUORUM_SIZE;

/** Majority arithmetic over one value per site. */
final class Quorums {
    private Quorums() {}

    /** Returns the greatest value that a majority of the non-negative {@code siteValues} reach. */
    static long getQuorumValue(long[] siteValues) {
        long greatest = 0;
        for (long candidate : siteValues) {
            int count = 0;
            for (long value : siteValues) {
                count += value >= candidate ? 1 : 0;
            }
            if (count >= QUORUM_SIZE) {
                greatest = Math.max(greatest, candidate);
            }
        }
        return greatest;
    }

    static boolean isQuorum(int siteMask) {
        return Integer.bitCount(siteMask) >= QUORUM_SIZE;
    }
}
