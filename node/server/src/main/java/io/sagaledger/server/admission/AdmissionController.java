package io.sagaledger.server.admission;

import io.sagaledger.gateway.operation.ParticipantQueue;
import io.sagaledger.gateway.operation.ParticipantQueues;
import io.sagaledger.server.admission.LoadReport.Flag;
import io.sagaledger.server.admission.LoadReport.Usage;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sets the rates of a node's {@link ParticipantQueues}. Every replica applies the writes of all sites, so the nodes exchange their
 * delays and their participants' usage, compute the same share, and divide it by where each participant sends its requests.
 */
public final class AdmissionController {
    private static final long REPORT_LIFETIME_NANOS = 500_000_000;

    private record ReceivedReport(LoadReport report, long timeNanos) {}

    private final int localNode;
    private final AtomicReferenceArray<WorkerLoad> workerLoads;
    private final Map<Integer, ReceivedReport> reportsByNode = new ConcurrentHashMap<>();
    private volatile long linkDelayNanos;
    private volatile double share = Double.POSITIVE_INFINITY;
    private volatile long clusterDelayNanos;
    private volatile boolean saturated;

    // State of the thread that calls updateRates.
    private final UsageMeter meter = new UsageMeter();
    private final ShareController controller = new ShareController();
    private long updateNanos;
    private boolean reporting;

    public AdmissionController(int localNode, int workerCount, long nowNanos) {
        this.localNode = localNode;
        workerLoads = new AtomicReferenceArray<>(workerCount);
        IntStream.range(0, workerCount).forEach(worker -> workerLoads.set(worker, WorkerLoad.IDLE));
        updateNanos = nowNanos;
    }

    /** Called by {@code worker} after each cycle. */
    public void recordWorkerLoad(int worker, WorkerLoad load) {
        workerLoads.setRelease(worker, load);
    }

    /** Called after each cycle of consensus, with the backlog of the node's links to other sites. */
    public void recordLinkDelay(long delayNanos) {
        linkDelayNanos = Math.max(0, delayNanos);
    }

    public void recordReport(int node, byte[] report, long nowNanos) {
        reportsByNode.put(node, new ReceivedReport(LoadReport.decode(report), nowNanos));
    }

    /** Returns the most that one participant may use of the cluster, which is infinite without a limit. */
    public double getShareWritesPerSecond() {
        return share / ParticipantQueue.WRITE_COST;
    }

    /** Returns the delay that the overload limit holds at its target, or 0 while no node is congested. */
    public long getClusterDelayNanos() {
        return clusterDelayNanos;
    }

    /** Returns whether a load that is limited, or has just risen, keeps most nodes busy. */
    public boolean isClusterSaturated() {
        return saturated;
    }

    /** Recomputes the rates, and returns the {@link LoadReport} for the other nodes, or null if none needs it. */
    byte @Nullable [] updateRates(ParticipantQueues queues, boolean ready, boolean settling, long nowNanos) {
        long elapsedNanos = Math.max(1, nowNanos - updateNanos);
        updateNanos = nowNanos;
        LoadReport report = measureLoad(queues, ready, settling, elapsedNanos);
        reportsByNode.put(localNode, new ReceivedReport(report, nowNanos));
        ClusterLoad load = combineReports(nowNanos);
        // A much longer interval is a pause of this process, and no evidence of an overload.
        int flags = controller.updateShare(
                load, meter.getOfferedFactors(), Math.min(elapsedNanos, 2 * LoadReporter.INTERVAL.toNanos()) / 1e9);
        share = controller.getShare();
        clusterDelayNanos = load.computeDelayNanos();
        saturated = load.areMostNodesBusy() && (controller.isLimited() || !load.isRateSteady());
        boolean backlogTemporary = controller.isBacklogTemporary(load);
        queues.forEachQueue((participantId, queue) -> {
            queue.setStreamsWaiting(backlogTemporary || load.isBulkQueue(participantId, localNode));
            queue.setBelowHeaviest(controller.isBelowHeaviest(participantId));
            if (controller.isLimited() || queue.isLimited()) {
                queue.setRate(controller.computeLocalRate(
                        load, participantId, localNode, meter.computeSteadyRate(participantId)));
            }
        });
        // The last report withdraws the congestion, which would otherwise last for the lifetime of the one before it.
        boolean wasReporting = reporting;
        reporting = load.hasFlag(Flag.CONGESTED);
        return reporting || wasReporting ? report.addFlags(flags).encode() : null;
    }

    private LoadReport measureLoad(ParticipantQueues queues, boolean ready, boolean settling, long elapsedNanos) {
        List<WorkerLoad> workers = IntStream.range(0, ready ? workerLoads.length() : 0)
                .mapToObj(workerLoads::get)
                .toList();
        List<long[]> delaysNanos =
                workers.stream().map(WorkerLoad::delayNanosByIgnoredSite).toList();
        long maxDelayNanos = delaysNanos.stream().flatMapToLong(Arrays::stream).reduce(linkDelayNanos, Math::max);
        boolean congested = controller.isLimited() || maxDelayNanos > ShareController.DOMINANCE_DELAY_NANOS;
        List<Usage> usages = meter.measureUsages(queues, updateNanos, elapsedNanos);
        long admittedRate = usages.stream().mapToLong(Usage::rate).sum();
        return new LoadReport(
                Flag.CONGESTED.toBit(congested) | Flag.SETTLING.toBit(settling),
                delaysNanos,
                workers.stream()
                        .mapToLong(WorkerLoad::getMaxCpuDelayNanos)
                        .max()
                        .orElse(0),
                linkDelayNanos,
                admittedRate,
                meter.measureBaseline(admittedRate, elapsedNanos),
                meter.measureBacklogGrowth(
                        workers.stream().mapToLong(WorkerLoad::writeCount).sum(), elapsedNanos),
                usages.subList(0, Math.min(usages.size(), LoadReport.MAX_USAGE_COUNT)));
    }

    private ClusterLoad combineReports(long nowNanos) {
        reportsByNode.values().removeIf(received -> nowNanos - received.timeNanos() > REPORT_LIFETIME_NANOS);
        Map<Integer, LoadReport> reports = new HashMap<>();
        reportsByNode.forEach((node, received) -> reports.put(node, received.report()));
        return new ClusterLoad(reports);
    }
}
