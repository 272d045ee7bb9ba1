package io.sagaledger.consensus;

import static io.sagaledger.consensus.NodeIds.QUORUM_SIZE;
import static io.sagaledger.consensus.NodeIds.SITE_COUNT;

import java.util.Set;
import java.util.stream.IntStream;

/**
 * The operator's consent to recover without the sites that have been silent since before the command. Any frame counts, because a site on a slow
 * link is often not connected.
 */
final class ForcedRecovery {
    private static final long MIN_SILENCE_NANOS = 5_000 * Timeouts.MILLISECOND_NANOS;

    /** A required site that is silent for longer ends the consent, so that a later return of the sites cannot act on it. */
    private static final long ABSENCE_TIMEOUT_NANOS = 10_000 * Timeouts.MILLISECOND_NANOS;

    private final RaftState state;
    private final long startNanos;

    ForcedRecovery(RaftState state) {
        this.state = state;
        startNanos = state.node.time.getNanos();
    }

    /** Returns whether the recovery may finish with replies from only {@code repliedSites}. */
    boolean permitsReplies(Set<Integer> repliedSites) {
        return streamPeerSites().allMatch(site -> repliedSites.contains(site) || isAbsent(site));
    }

    /** A node that loads its checkpoints has dialed its peers, and sends no frame yet. */
    private boolean isAbsent(int site) {
        return !isRequired(site)
                && isSilent(site, MIN_SILENCE_NANOS)
                && !state.node.links.isDialing(state.members.getNodeId(site));
    }

    boolean hasLapsed() {
        return streamPeerSites()
                                        .filter(site -> !isSilent(site, MIN_SILENCE_NANOS))
                                        .count()
                                + 1
                        < QUORUM_SIZE
                || streamPeerSites().anyMatch(site -> isRequired(site) && isSilent(site, ABSENCE_TIMEOUT_NANOS));
    }

    private boolean isRequired(int site) {
        return state.members.getLink(site).getArrivalNanos() >= startNanos;
    }

    private boolean isSilent(int site, long durationNanos) {
        return state.node.time.hasElapsed(state.members.getLink(site).getArrivalNanos(), durationNanos);
    }

    private IntStream streamPeerSites() {
        return IntStream.range(0, SITE_COUNT).filter(site -> site != state.node.site);
    }
}
