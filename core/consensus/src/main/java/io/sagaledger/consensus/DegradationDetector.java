package io.sagaledger.consensus;

import java.util.Collection;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Keeps this node from leading while it is reachable but unfit: its network is much slower, lossier or fuller than that of its
 * peers, it is a {@linkplain StragglerDetector straggler}, or it was recently paused or cut off from all of them.
 * A condition that the peers share, such as full links, is no reason to move a group.
 */
final class DegradationDetector {
    /** Exceeds the difference between the nearest neighbors of any two sites that are 20 to 80 ms apart. */
    private static final int MAX_EXTRA_DELAY_MILLIS = 150;

    private static final int MAX_EXTRA_LOSS_PERMILLE = 100;
    /** Above this, the peers' links are full too. */
    private static final int MAX_PEER_BACKLOG_MILLIS = 250;
    /** Equally full links drain at different times, so the peers' backlog counts for this long. */
    private static final long PEER_BACKLOG_NANOS = 10_000 * Timeouts.MILLISECOND_NANOS;

    private final NodeTime time;
    private final StragglerDetector stragglers;
    private final FaultBackoff backoff;
    private long tickNanos;
    private NetworkQuality quality = NetworkQuality.UNKNOWN;
    private long normalQualityNanos;
    private long peerBacklogNanos;
    private long comparisonNanos;
    private long contactNanos;

    DegradationDetector(NodeTime time) {
        this.time = time;
        stragglers = new StragglerDetector(time);
        backoff = new FaultBackoff(time);
        tickNanos = time.getNanos();
    }

    void onTick(Collection<ConsensusLink> links, Collection<RaftReplica> replicas, TransportStatus transport) {
        long pauseNanos = time.getNanos() - tickNanos - ConsensusNode.TICK_INTERVAL_NANOS;
        tickNanos = time.getNanos();
        if (hasStalled(pauseNanos)) {
            // An outage that outlasts the backoff is no cycle, and delays nothing.
            backoff.recordFault(contactNanos);
        }
        stragglers.onTick(pauseNanos, links, replicas);
        contactNanos = 0;
        for (ConsensusLink link : links) {
            contactNanos = Math.max(contactNanos, link.getReceiveNanos());
        }
        // The measurements change with heartbeats, so a comparison at every tick would only cost CPU time.
        if (time.hasElapsed(comparisonNanos, Timeouts.HEARTBEAT_NANOS)) {
            comparisonNanos = time.getNanos();
            compareWithPeers(ConsensusLink.listConnectedMonitors(links), transport);
        }
    }

    /** A shorter pause does not count towards the silence, because the peers' frames may have been waiting meanwhile. */
    private boolean hasStalled(long pauseNanos) {
        // While the peers lack CPU time, their pauses add up to a silence that this node has not caused.
        return pauseNanos > Timeouts.FAILURE_NANOS
                || time.hasElapsed(
                        contactNanos + pauseNanos, (stragglers.arePeersSlow() ? 2 : 1) * Timeouts.FAILURE_NANOS);
    }

    private void compareWithPeers(List<LinkMonitor> connected, TransportStatus transport) {
        updateQuality(connected, transport.hasUnrepairedLoss());
        if (!connected.isEmpty()
                && computePeerMedian(connected, NetworkQuality::backlogMillis) > MAX_PEER_BACKLOG_MILLIS) {
            peerBacklogNanos = time.getNanos();
        }
        if (connected.size() < NodeIds.QUORUM_SIZE - 1 || !isWorseThanPeers(connected)) {
            normalQualityNanos = time.getNanos();
        } else if (time.hasElapsed(normalQualityNanos, Timeouts.CONFIRMATION_NANOS)) {
            backoff.recordFault(time.getNanos());
        }
    }

    /** Only the local network raises the round trip of the best link, or the backlog of the second best, which a commit needs. */
    private void updateQuality(List<LinkMonitor> connected, boolean lossUnrepaired) {
        List<NetworkQuality> qualities =
                connected.stream().map(LinkMonitor::getLinkQuality).toList();
        quality = new NetworkQuality(
                qualities.stream()
                        .mapToInt(NetworkQuality::roundTripMillis)
                        .min()
                        .orElse(0),
                // Heartbeats on TCP are never lost, and a rare loss delays TCP more than a frequent one delays
                // datagrams.
                lossUnrepaired
                        ? LinkMonitor.PERMILLE
                        : (int) qualities.stream()
                                .mapToInt(NetworkQuality::lossPermille)
                                .average()
                                .orElse(0),
                Quantiles.selectLower(qualities.stream().mapToInt(NetworkQuality::backlogMillis), 2));
    }

    private boolean isWorseThanPeers(List<LinkMonitor> connected) {
        return quality.roundTripMillis() - computePeerMedian(connected, NetworkQuality::roundTripMillis)
                        > MAX_EXTRA_DELAY_MILLIS
                || quality.lossPermille() - computePeerMedian(connected, NetworkQuality::lossPermille)
                        > MAX_EXTRA_LOSS_PERMILLE
                || (quality.backlogMillis() * Timeouts.MILLISECOND_NANOS > LinkPacer.CONGESTED_BACKLOG_NANOS
                        && time.hasElapsed(peerBacklogNanos, PEER_BACKLOG_NANOS));
    }

    private static int computePeerMedian(List<LinkMonitor> connected, ToIntFunction<NetworkQuality> measure) {
        return connected.stream()
                .map(LinkMonitor::getPeerQuality)
                .mapToInt(measure)
                .sorted()
                .toArray()[connected.size() / 2];
    }

    NetworkQuality getQuality() {
        return quality;
    }

    StragglerDetector getStragglerDetector() {
        return stragglers;
    }

    /** Returns whether a lookup is faster at the nearest other site. A straggler's mean delay is a half to a quarter of its peaks. */
    boolean needsBypass() {
        return backoff.isActive()
                || (stragglers.isStraggler() && stragglers.getRecentDelayMillis() > 2 * quality.roundTripMillis());
    }

    boolean isDegraded() {
        return backoff.isActive() || stragglers.isStraggler();
    }
}
