package io.sagaledger.server.admission;

import io.sagaledger.gateway.operation.ParticipantQueues;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * Sets the rates of a node's {@link ParticipantQueues}. Every replica applies the writes of all sites, so the nodes exchange their queue
 * delays and their participants' usage, agree on one {@link Share}, and divide it by where each participant sends its requests.
 */
public final class AdmissionController {
    /** The lifetime of a report, and the longest reported delay, because the delay after a stall says nothing about the load. */
    private static final long MAX_AGE_NANOS = 1_000_000_000;

    /** A longer interval between two updates is a pause of this process. */
    private static final long MAX_UPDATE_INTERVAL_NANOS = 200_000_000;

    private record ReceivedReport(LoadReport report, long timeNanos) {}

    private final int localNode;
    private final AtomicLongArray workerDelaysNanos;
    private final Map<Integer, ReceivedReport> reportsByNode = new ConcurrentHashMap<>();
    private volatile long linkDelayNanos;

    // State of the thread that calls updateRates.
    private final UsageMeter meter = new UsageMeter();
    private final ShareController controller = new ShareController();
    private Share proposal = Share.UNLIMITED;
    private Share share = Share.UNLIMITED;
    private long updateNanos;
    private boolean reporting;

    public AdmissionController(int localNode, int workerCount, long nowNanos) {
        this.localNode = localNode;
        workerDelaysNanos = new AtomicLongArray(workerCount);
        updateNanos = nowNanos;
    }

    /** Called by {@code worker} after each cycle. */
    public void recordQueueDelay(int worker, long delayNanos) {
        workerDelaysNanos.setOpaque(worker, Math.clamp(delayNanos, 0, MAX_AGE_NANOS));
    }

    /** Called after each cycle of consensus, with the backlog of the node's links to other sites. */
    public void recordLinkDelay(long delayNanos) {
        linkDelayNanos = Math.clamp(delayNanos, 0, MAX_AGE_NANOS);
    }

    public void recordReport(int node, byte[] report, long nowNanos) {
        reportsByNode.put(node, new ReceivedReport(LoadReport.decode(report), nowNanos));
    }

    /** Recomputes the rates, and returns the {@link LoadReport} for the other nodes, or null if none needs it. */
    byte @Nullable [] updateRates(ParticipantQueues queues, boolean ready, boolean settling, long nowNanos) {
        long elapsedNanos = Math.max(1, nowNanos - updateNanos);
        updateNanos = nowNanos;
        long[] delaysNanos = new long[ready ? workerDelaysNanos.length() : 0];
        Arrays.setAll(delaysNanos, workerDelaysNanos::getOpaque);
        long maxDelayNanos =
                Arrays.stream(delaysNanos).reduce(ClusterLoad.discountSingleQueue(linkDelayNanos), Math::max);
        boolean congested = proposal.isLimited() || maxDelayNanos > ShareController.DOMINANT_TARGET_SECONDS * 1e9;
        var report = new LoadReport(
                congested,
                settling,
                delaysNanos,
                linkDelayNanos,
                meter.measureUsages(queues, nowNanos, elapsedNanos),
                proposal);
        reportsByNode.put(localNode, new ReceivedReport(report, nowNanos));
        ClusterLoad load = combineReports(nowNanos);
        proposal = controller.updateShare(load, Math.min(elapsedNanos, MAX_UPDATE_INTERVAL_NANOS));
        applyShare(load, queues);
        // The last report withdraws the congestion, which would otherwise last for the lifetime of the one before it.
        boolean needed = reporting || load.isCongested();
        reporting = load.isCongested();
        return needed ? report.encode() : null;
    }

    private ClusterLoad combineReports(long nowNanos) {
        reportsByNode.values().removeIf(received -> nowNanos - received.timeNanos() > MAX_AGE_NANOS);
        Map<Integer, LoadReport> reports = new HashMap<>();
        reportsByNode.forEach((node, received) -> reports.put(node, received.report()));
        return new ClusterLoad(reports);
    }

    private void applyShare(ClusterLoad load, ParticipantQueues queues) {
        boolean wasLimited = share.isLimited();
        share = load.selectShare();
        if (wasLimited || share.isLimited()) {
            queues.setRefusing(share.refusing());
            queues.forEachQueue((participantId, queue) ->
                    queue.setRate(load.computeLocalRate(participantId, localNode, share.rate())));
        }
    }
}
