package io.sagaledger.consensus;

import static io.sagaledger.consensus.NodeIds.SITE_COUNT;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The operator's consent to recover without the sites that were absent at the time of the command, and no others. */
final class ForcedRecovery {
    /** A site that is absent for longer ends the consent, so that a later return of the sites cannot act on it. */
    private static final long ABSENCE_TIMEOUT_NANOS = 10_000 * Timeouts.MILLISECOND_NANOS;

    private final RaftState state;
    private final Set<Integer> requiredSites;
    private long lastConnectedNanos;

    ForcedRecovery(RaftState state) {
        this.state = state;
        requiredSites =
                IntStream.range(0, SITE_COUNT).filter(this::isConnected).boxed().collect(Collectors.toSet());
        lastConnectedNanos = state.node.time.getNanos();
    }

    /** Returns whether the recovery may finish with replies from only {@code repliedSites}. */
    boolean permitsReplies(Set<Integer> repliedSites) {
        return repliedSites.containsAll(requiredSites);
    }

    /** Records the present connections, and returns whether the consent still applies. */
    boolean checkConnections() {
        if (requiredSites.stream().allMatch(this::isConnected)) {
            lastConnectedNanos = state.node.time.getNanos();
        }
        return requiredSites.size() + 1 >= NodeIds.QUORUM_SIZE
                && !state.node.time.hasElapsed(lastConnectedNanos, ABSENCE_TIMEOUT_NANOS);
    }

    /** Asks the link, because the summary in {@link Members} is briefly missing after the site has raised its incarnation. */
    private boolean isConnected(int site) {
        ConsensusLink link = state.members.getLink(site);
        return site != state.node.site && link.isConnected() && link.getSummary(state.group) != null;
    }
}
