package io.sagaledger.bench.cluster;

import io.sagaledger.bench.metrics.RunClock;
import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketException;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Polls {@code /v1/status} at every site, for the in-flight timeline, the takeover figures and the outages of the majority. */
public final class StatusMonitor implements AutoCloseable {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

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
            Node node = siteNodes.get(nodeIndex);
            try {
                ClusterStatus status = admin.readStatus(node, STATUS_TIMEOUT);
                takeovers.onStatus(status, requestNanos, System.nanoTime());
                resumptions.onStatus(status, System.nanoTime());
                recordTotals(status, requestNanos);
                if (status.reachesMajority()) {
                    outages.recordMajority(System.currentTimeMillis());
                } else {
                    outages.recordNoMajority(node.site());
                }
            } catch (IOException exception) {
                nodeIndex = (nodeIndex + 1) % siteNodes.size();
                if (isConnectionRefused(exception)) {
                    outages.recordSiteDown(node.site());
                }
            }
            RunClock.sleepUntil(requestNanos + interval.toNanos());
        }
    }

    /** The HTTP client also reports its own timeout and its lack of descriptors as a {@link ConnectException}. */
    static boolean isConnectionRefused(IOException exception) {
        List<Throwable> causes = Stream.<Throwable>iterate(exception, Objects::nonNull, Throwable::getCause)
                .toList();
        return causes.stream().anyMatch(ConnectException.class::isInstance)
                && causes.stream()
                        .noneMatch(cause ->
                                cause instanceof HttpTimeoutException || cause.getClass() == SocketException.class);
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
