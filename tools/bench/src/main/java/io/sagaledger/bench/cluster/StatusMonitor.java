package io.sagaledger.bench.cluster;

import io.sagaledger.bench.metrics.RunClock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Polls {@code /v1/status} at every site, for the in-flight timeline, the takeover figures and the outages of the majority. */
public final class StatusMonitor implements AutoCloseable {
    /** Sums over all shards. */
    public record Totals(long completed, long inFlight, long ownerChangeCount, long fencedDecisions) {}

    private final OperatorApi admin;
    private final RunClock clock;
    private final TakeoverTracker takeovers;
    private final ResumptionTracker resumptions;
    private final MajorityOutages outages;
    private final OwnerChangeCounter ownerChanges = new OwnerChangeCounter();
    private final Map<Integer, Totals> totalsBySecond = new ConcurrentHashMap<>();
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

    public StatusMonitor(
            OperatorApi admin,
            RunClock clock,
            TakeoverTracker takeovers,
            ResumptionTracker resumptions,
            MajorityOutages outages) {
        this.outages = outages;
        this.admin = admin;
        this.clock = clock;
        this.takeovers = takeovers;
        this.resumptions = resumptions;
    }

    public void startPolling(ClusterAccess cluster, Duration interval) {
        outages.startPolling(System.currentTimeMillis());
        for (List<Node> siteNodes : cluster.getSites()) {
            var _ = executor.submit(() -> {
                // Staggering the sites multiplies the time resolution by their number.
                Thread.sleep(interval.multipliedBy(siteNodes.getFirst().siteIndex())
                        .dividedBy(cluster.getSites().size()));
                pollSite(siteNodes, interval);
                return null;
            });
        }
    }

    /** Returns the most advanced site's view in that second, or null if no site with a majority answered. */
    public @Nullable Totals getTotals(int secondIndex) {
        return totalsBySecond.get(secondIndex);
    }

    @Override
    public void close() {
        executor.shutdownNow();
        outages.recordMajority(System.currentTimeMillis());
    }

    private void pollSite(List<Node> siteNodes, Duration interval) throws InterruptedException {
        int nodeIndex = 0;
        while (!executor.isShutdown()) {
            long requestNanos = System.nanoTime();
            ClusterStatus status = admin.getStatus(siteNodes.get(nodeIndex));
            if (status == null) {
                nodeIndex = (nodeIndex + 1) % siteNodes.size();
            } else {
                takeovers.onStatus(status, requestNanos, System.nanoTime());
                resumptions.onStatus(status, System.nanoTime());
                recordTotals(status, requestNanos);
                if (status.reachesMajority()) {
                    outages.recordMajority(System.currentTimeMillis());
                }
            }
            RunClock.sleepUntil(requestNanos + interval.toNanos());
        }
    }

    private void recordTotals(ClusterStatus status, long nowNanos) {
        if (status.isAuthoritative()) {
            status.shards().forEach(shard -> ownerChanges.recordEpoch(shard.id(), shard.epoch()));
            var totals = new Totals(
                    status.sumShards(ClusterStatus.Shard::completed),
                    status.sumShards(ClusterStatus.Shard::inFlight),
                    ownerChanges.getChangeCount(),
                    status.sumShards(ClusterStatus.Shard::fencedDecisions));
            totalsBySecond.merge(
                    clock.getSecondIndex(nowNanos),
                    totals,
                    (earlier, later) -> later.completed() >= earlier.completed() ? later : earlier);
        }
    }
}
