package io.sagaledger.consensus;

import static io.sagaledger.consensus.NodeIds.SITE_COUNT;

import java.util.function.IntPredicate;

/** The order in which the sites should lead a group. */
final class SuccessorOrder {
    private static final int SUCCESSOR_COUNT = SITE_COUNT - 1;

    private SuccessorOrder() {}

    /**
     * Returns the site at {@code rank}, where rank 0 is the preferred site. The groups of one preferred site rotate
     * through the four possible first successors, so a failed site's load divides among all survivors.
     */
    static int getSite(int group, int rank) {
        int distance = rank == 0 ? 0 : 1 + (group / SITE_COUNT + rank - 1) % SUCCESSOR_COUNT;
        return (group + distance) % SITE_COUNT;
    }

    static int getRank(int group, int site) {
        int rank = 0;
        while (getSite(group, rank) != site) {
            rank++;
        }
        return rank;
    }

    /** Returns the matching site of the lowest rank, or {@link NodeIds#NONE}. */
    static int findFirstSite(int group, IntPredicate predicate) {
        for (int rank = 0; rank < SITE_COUNT; rank++) {
            if (predicate.test(getSite(group, rank))) {
                return getSite(group, rank);
            }
        }
        return NodeIds.NONE;
    }
}
