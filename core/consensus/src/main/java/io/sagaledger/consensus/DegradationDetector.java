package io.sagaledger.consensus;

import java.util.Collection;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * Keeps this node from leading while it is reachable but unfit: its network is much slower, lossier or fuller than that of its
 * peers, its workers are much slower, or it was recently paused or cut off from all of them.
 * A condition that the peers share, such as full links, is no reason to move a group.
 */
final class DegradationDetector {
    /** Exceeds the difference between the nearest neighbors of any two sites that are 20 to 80 ms apart. */
    private static final int MAX_EXTRA_DELAY_MILLIS = 150;

    private static final int MAX_EXTRA_LOSS_PERMILLE = 100;

    /** Above this, the peers' links are full too. */
    private static final int MAX_PEER_BACKLOG_MILLIS = 250;

    /** Above this, the peers' workers are saturated too. */
    private static final int MAX_PEER_APPLY_LAG_MILLIS = 50;

    private static final int MAX_APPLY_LAG_MILLIS = MAX_PEER_APPLY_LAG_MILLIS + MAX_EXTRA_DELAY_MILLIS;

    /** Equally full links and workers drain at different times, so the peers' backlog counts for this long. */
    private static final long PEER_BACKLOG_NANOS = 10_000 * Timeouts.MILLISECOND_NANOS;

    /** Exceeds the backlog that a handover causes, and the backoff of a peer whose fault was brief. */
    private static final long SECOND_HANDOVER_DELAY_NANOS = 15_000 * Timeouts.MILLISECOND_NANOS;

    private static final long MIN_BACKOFF_NANOS = 10_000 * Timeouts.MILLISECOND_NANOS;
    private static final long MAX_BACKOFF_NANOS = 320_000 * Timeouts.MILLISECOND_NANOS;

    /** A fault within this time after the end of a backoff doubles the next one. */
    private static final long BACKOFF_RESET_NANOS = 60_000 * Timeouts.MILLISECOND_NANOS;

    private final NodeTime time;
    private final RecurringDelay recurringDelay;
    private final RecurringDelay recurringPause;
    private long tickNanos;
    private NetworkQuality quality = NetworkQuality.UNKNOWN;
    private long normalQualityNanos;
    private long peerBacklogNanos;
    private long peerApplyLagNanos;
    private long noDegradedPeerNanos;
    private long comparisonNanos;
    private long contactNanos;
    private long backoffNanos;
    private long faultNanos;
    private boolean clusterSaturated;

    DegradationDetector(NodeTime time) {
        this.time = time;
        recurringDelay = new RecurringDelay(time);
        recurringPause = new RecurringDelay(time);
        tickNanos = time.getNanos();
    }

    void onTick(Collection<ConsensusLink> links, Collection<RaftReplica> replicas, TransportStatus transport) {
        long pauseNanos = time.getNanos() - tickNanos;
        tickNanos = time.getNanos();
        // A pause of the whole process delays entries too, but before their delivery, where the apply lag starts.
        recurringDelay.recordDelay(pauseNanos / Timeouts.MILLISECOND_NANOS);
        recurringPause.recordDelay(pauseNanos / Timeouts.MILLISECOND_NANOS);
        if (hasStalled(pauseNanos)) {
            // An outage that outlasts the backoff is no cycle, and delays nothing.
            recordFault(contactNanos);
        }
        contactNanos = 0;
        for (ConsensusLink link : links) {
            contactNanos = Math.max(contactNanos, link.getReceiveNanos());
        }
        // The measurements change with heartbeats, so a comparison at every tick would only cost CPU time.
        if (time.hasElapsed(comparisonNanos, Timeouts.HEARTBEAT_NANOS)) {
            comparisonNanos = time.getNanos();
            compareWithPeers(links, replicas, transport);
        }
    }

    /** The contact as of the previous tick reveals a pause too, although frames have arrived since it ended. */
    private boolean hasStalled(long pauseNanos) {
        // While the peers lack CPU time too, their pauses and this node's add up to a silence that none of them has
        // caused alone.
        boolean sharesDelay = !time.hasElapsed(peerApplyLagNanos, PEER_BACKLOG_NANOS);
        return pauseNanos > ConsensusNode.TICK_INTERVAL_NANOS + Timeouts.FAILURE_NANOS
                || time.hasElapsed(contactNanos, (sharesDelay ? 2 : 1) * Timeouts.FAILURE_NANOS);
    }

    private void compareWithPeers(
            Collection<ConsensusLink> links, Collection<RaftReplica> replicas, TransportStatus transport) {
        List<LinkMonitor> connected = links.stream()
                .filter(ConsensusLink::isConnected)
                .map(ConsensusLink::getMonitor)
                .toList();
        int applyLagMillis = measureApplyLagMillis(replicas);
        recurringDelay.recordDelay(applyLagMillis);
        updateQuality(connected, transport.hasUnrepairedLoss(), Math.max(applyLagMillis, recurringDelay.getMillis()));
        if (!connected.isEmpty()
                && computePeerMedian(connected, NetworkQuality::backlogMillis) > MAX_PEER_BACKLOG_MILLIS) {
            peerBacklogNanos = time.getNanos();
        }
        // Admission holds the load where the second slowest site just keeps up, so most peers show no lag even then.
        if (clusterSaturated
                || (!connected.isEmpty()
                        && computePeerMedian(connected, NetworkQuality::applyLagMillis) > MAX_PEER_APPLY_LAG_MILLIS)) {
            peerApplyLagNanos = time.getNanos();
        }
        if (connected.stream().noneMatch(LinkMonitor::isPeerDegraded)) {
            noDegradedPeerNanos = time.getNanos();
        }
        if (connected.size() < NodeIds.QUORUM_SIZE - 1 || !isWorseThanPeers(connected, replicas)) {
            normalQualityNanos = time.getNanos();
        } else if (time.hasElapsed(normalQualityNanos, Timeouts.CONFIRMATION_NANOS)) {
            recordFault(time.getNanos());
        }
    }

    /** Returns the median over the replicas, because a hot shard would delay any other owner's worker too. */
    private static int measureApplyLagMillis(Collection<RaftReplica> replicas) {
        return selectLowerMedian(
                replicas.stream().mapToInt(replica -> Math.clamp(replica.getApplyLagMillis(), 0, Integer.MAX_VALUE)));
    }

    private static int selectLowerMedian(IntStream values) {
        int[] sorted = values.sorted().toArray();
        return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
    }

    /** Only the local network raises the round trip of the best link, or the backlog of the second best, which a commit needs. */
    private void updateQuality(List<LinkMonitor> connected, boolean lossUnrepaired, int applyLagMillis) {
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
                selectLowerMedian(qualities.stream().mapToInt(NetworkQuality::backlogMillis)),
                applyLagMillis);
    }

    private boolean isWorseThanPeers(List<LinkMonitor> connected, Collection<RaftReplica> replicas) {
        return quality.roundTripMillis() - computePeerMedian(connected, NetworkQuality::roundTripMillis)
                        > MAX_EXTRA_DELAY_MILLIS
                || quality.lossPermille() - computePeerMedian(connected, NetworkQuality::lossPermille)
                        > MAX_EXTRA_LOSS_PERMILLE
                || hasSlowWorkers(connected, replicas)
                || (quality.backlogMillis() * Timeouts.MILLISECOND_NANOS > LinkPacer.CONGESTED_BACKLOG_NANOS
                        && time.hasElapsed(peerBacklogNanos, PEER_BACKLOG_NANOS));
    }

    private boolean hasSlowWorkers(List<LinkMonitor> connected, Collection<RaftReplica> replicas) {
        // The catch-up of a node that leads nothing is no fault, but a degraded node stays so while it lags.
        if (!isDegraded()
                && replicas.stream().noneMatch(replica -> replica.getState().getRole() == Role.LEADER)) {
            return false;
        }
        return quality.applyLagMillis() > MAX_APPLY_LAG_MILLIS
                && time.hasElapsed(peerApplyLagNanos, PEER_BACKLOG_NANOS)
                && (isDegraded() || canPeersTakeOver(connected));
    }

    /** In an overload some node is always the slowest, and each handover would make another one so. A majority must remain to own the groups. */
    private boolean canPeersTakeOver(List<LinkMonitor> connected) {
        long degradedCount =
                connected.stream().filter(LinkMonitor::isPeerDegraded).count();
        // The groups of a degraded peer add work, but do not pause this process.
        boolean lagIsLocal = recurringPause.getMillis() > MAX_APPLY_LAG_MILLIS
                || time.hasElapsed(noDegradedPeerNanos, SECOND_HANDOVER_DELAY_NANOS);
        return degradedCount == 0 || (degradedCount == 1 && connected.size() > NodeIds.QUORUM_SIZE && lagIsLocal);
    }

    private static int computePeerMedian(List<LinkMonitor> connected, ToIntFunction<NetworkQuality> measure) {
        return connected.stream()
                .map(LinkMonitor::getPeerQuality)
                .mapToInt(measure)
                .sorted()
                .toArray()[connected.size() / 2];
    }

    private void recordFault(long newFaultNanos) {
        long sinceBackoffNanos = newFaultNanos - (faultNanos + backoffNanos);
        if (sinceBackoffNanos > BACKOFF_RESET_NANOS) {
            backoffNanos = MIN_BACKOFF_NANOS;
        } else if (sinceBackoffNanos > 0) {
            backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
        }
        faultNanos = Math.max(faultNanos, newFaultNanos);
    }

    void setClusterSaturated(boolean saturated) {
        clusterSaturated = saturated;
    }

    NetworkQuality getQuality() {
        return quality;
    }

    boolean isDegraded() {
        return !time.hasElapsed(faultNanos, backoffNanos);
    }
}
