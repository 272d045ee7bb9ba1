package io.sagaledger.consensus;

import java.util.Collection;
import java.util.List;

/**
 * Decides whether this node is a straggler: input waits much longer in it than in the nodes with which it shares groups. The comparison is
 * relative, so a fault or an overload that they all share makes none of them one (journal/stragglers.md).
 */
final class StragglerDetector {
    /** A smaller excess costs a request less than the detour through another site. */
    private static final int MIN_EXCESS_MILLIS = 20;
    /** Above this, the peers lack CPU time too. */
    private static final int MAX_PEER_DELAY_MILLIS = 50;
    /** Above this, the peers are near their capacity, where nodes take turns to be the slowest. */
    private static final int BUSY_PEER_DELAY_MILLIS = 20;
    /** The cycles of a saturated node are shorter, so no load explains such pauses. */
    private static final int MIN_EXTERNAL_PAUSE_MILLIS = 35;

    /** Workers that are this late in three windows in a row need no further confirmation. */
    private static final int SEVERE_DELAY_MILLIS = 200;

    private static final long SEVERE_CONFIRMATION_NANOS = 750 * Timeouts.MILLISECOND_NANOS;
    /** A compilation, a checkpoint or a step in the load ends sooner, and delays requests less than two handovers. */
    private static final long CONFIRMATION_NANOS = 4_000 * Timeouts.MILLISECOND_NANOS;
    /** Exceeds the backlog that a handover causes, and the time by which equally busy workers differ in draining one. */
    private static final long CONFIRMATION_UNDER_LOAD_NANOS = 10_000 * Timeouts.MILLISECOND_NANOS;

    private final NodeTime time;
    private final PeakHistory pauses;
    private final PeakHistory delays;
    private final FaultBackoff backoff;
    private long windowStartNanos;
    private long peakPauseNanos;
    private long normalPauseNanos;
    private long normalDelayNanos;
    private int peerDelayMillis;

    StragglerDetector(NodeTime time) {
        this.time = time;
        pauses = new PeakHistory(time);
        delays = new PeakHistory(time);
        backoff = new FaultBackoff(time);
    }

    /** {@code pauseNanos} is the time by which this tick is late. */
    void onTick(long pauseNanos, Collection<ConsensusLink> links, Collection<RaftReplica> replicas) {
        peakPauseNanos = Math.max(peakPauseNanos, pauseNanos);
        if (time.hasElapsed(windowStartNanos, PeakHistory.WINDOW_NANOS)) {
            pauses.addWindow(peakPauseNanos);
            delays.addWindow(Math.max(peakPauseNanos, takeApplyDelayNanos(replicas)));
            peakPauseNanos = 0;
            windowStartNanos = time.getNanos();
            compareWithPeers(links, replicas);
        }
    }

    /** Returns the delay that two thirds of the replicas reach, because a hot shard would delay one worker of any other owner too. */
    private static long takeApplyDelayNanos(Collection<RaftReplica> replicas) {
        return Timeouts.MILLISECOND_NANOS
                * Quantiles.selectLower(replicas.stream().mapToInt(RaftReplica::takeApplyDelayMillis), 3);
    }

    private void compareWithPeers(Collection<ConsensusLink> links, Collection<RaftReplica> replicas) {
        List<LinkMonitor> connected = ConsensusLink.listConnectedMonitors(links);
        // A degraded peer has less work, so its delay says nothing about a successor's.
        List<LinkMonitor> successors =
                connected.stream().filter(peer -> !peer.isPeerDegraded()).toList();
        if (!successors.isEmpty()) {
            peerDelayMillis = selectDelay(successors, 2);
        }
        int fastDelayMillis = selectDelay(successors, 4);
        // The catch-up of a node that leads nothing is no fault.
        boolean comparable = connected.size() >= NodeIds.QUORUM_SIZE - 1
                && !successors.isEmpty()
                && (isStraggler() || replicas.stream().anyMatch(RaftReplica::isLeader));
        if (!comparable || !exceedsReference(pauses.getSustainedMillis(), fastDelayMillis)) {
            normalPauseNanos = time.getNanos();
        }
        if (!comparable || !exceedsReference(delays.getSustainedMillis(), peerDelayMillis)) {
            normalDelayNanos = time.getNanos();
        }
        if (isStraggler()
                ? Math.min(normalPauseNanos, normalDelayNanos) < time.getNanos()
                : comparable && isConfirmed(connected, links.size(), fastDelayMillis)) {
            backoff.recordFault(time.getNanos());
        } else if (isFasterThanBusyPeers(successors)) {
            // The successors are overloaded, and this node is now the better owner.
            backoff.endNow();
        }
    }

    /** Uses the mean, because the stragglers that return first would hide an overloaded successor from the median. */
    private boolean isFasterThanBusyPeers(List<LinkMonitor> successors) {
        double meanMillis = successors.stream()
                .mapToInt(LinkMonitor::getPeerDelayMillis)
                .average()
                .orElse(0);
        return meanMillis > Math.max(MAX_PEER_DELAY_MILLIS, delays.getRecentMillis());
    }

    private static int selectDelay(List<LinkMonitor> peers, int partCount) {
        return Quantiles.selectLower(peers.stream().mapToInt(LinkMonitor::getPeerDelayMillis), partCount);
    }

    /** A straggler stays one down to half of the excess, so that it does not oscillate. */
    private boolean exceedsReference(int delayMillis, int referenceMillis) {
        return delayMillis - referenceMillis > Math.max(MIN_EXCESS_MILLIS, referenceMillis) / (isStraggler() ? 2 : 1);
    }

    /** In an overload some node is always the slowest, and each handover can make another one so. A pause of the process has no such cause. */
    private boolean isConfirmed(List<LinkMonitor> connected, int peerCount, int fastDelayMillis) {
        if (pauses.getSustainedMillis() >= MIN_EXTERNAL_PAUSE_MILLIS
                && fastDelayMillis <= MAX_PEER_DELAY_MILLIS
                && time.hasElapsed(
                        normalPauseNanos,
                        pauses.getSustainedMillis() > SEVERE_DELAY_MILLIS
                                ? SEVERE_CONFIRMATION_NANOS
                                : CONFIRMATION_NANOS)) {
            return true;
        }
        long worseCount = connected.stream()
                .filter(peer -> peer.isPeerDegraded() || peer.getPeerDelayMillis() > delays.getRecentMillis())
                .count();
        boolean severe = !arePeersSlow()
                && delays.getMinimumMillis(3) > SEVERE_DELAY_MILLIS
                && pauses.getRecentMillis() <= MAX_PEER_DELAY_MILLIS;
        boolean lasting =
                peerDelayMillis <= BUSY_PEER_DELAY_MILLIS && time.hasElapsed(normalDelayNanos, CONFIRMATION_NANOS);
        if (worseCount == 0 && (severe || lasting)) {
            return true;
        }
        // Three of a group's five replicas remain as its owners.
        boolean leavesMajority = worseCount == 0 || 2 * (worseCount + peerCount - connected.size()) < peerCount;
        return leavesMajority && time.hasElapsed(normalDelayNanos, CONFIRMATION_UNDER_LOAD_NANOS);
    }

    /** Returns whether most of the peers that could own a group have lacked CPU time recently. */
    boolean arePeersSlow() {
        return peerDelayMillis > MAX_PEER_DELAY_MILLIS;
    }

    /** Returns what the peers compare their own delays with. */
    int getRecentDelayMillis() {
        return delays.getRecentMillis();
    }

    LocalDelay getSustainedDelay() {
        // The longer backoff of a recurring fault protects the groups from handovers. Clients may return earlier.
        boolean slowRecently = isStraggler() && !time.hasElapsed(backoff.getFaultNanos(), FaultBackoff.MIN_NANOS);
        return new LocalDelay(pauses.getSustainedMillis(), delays.getSustainedMillis(), peerDelayMillis, slowRecently);
    }

    boolean isStraggler() {
        return backoff.isActive();
    }
}
