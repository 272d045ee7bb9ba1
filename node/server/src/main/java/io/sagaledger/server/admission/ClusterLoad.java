package io.sagaledger.server.admission;

import io.sagaledger.consensus.NodeIds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The load of the cluster, from the recent report of each node. No single site determines it while a quorum of others keeps up. */
final class ClusterLoad {

    /** The backlog that one link, or the worker of one hot shard, may have before it counts. */
    private static final long SINGLE_QUEUE_ALLOWANCE_NANOS = 120_000_000;

    private final Map<Integer, LoadReport> reportsByNode;
    private final Map<Integer, List<LoadReport>> readyReportsBySite = new HashMap<>();

    /** By participant id and node. */
    private final Map<Integer, Map<Integer, LoadReport.Usage>> usages = new HashMap<>();

    ClusterLoad(Map<Integer, LoadReport> reportsByNode) {
        this.reportsByNode = reportsByNode;
        reportsByNode.forEach((node, report) -> {
            if (report.workerDelaysNanos().length > 0) {
                readyReportsBySite
                        .computeIfAbsent(NodeIds.getSite(node), _ -> new ArrayList<>())
                        .add(report);
            }
            for (LoadReport.Usage usage : report.usages()) {
                usages.computeIfAbsent(usage.participantId(), _ -> new HashMap<>())
                        .put(node, usage);
            }
        });
    }

    /** Ignores the workers of the slowest site, and the links of two sites, because both ends of a bad link report it. */
    long computeDelayNanos() {
        return Math.max(
                selectSiteDelay(ClusterLoad::computeWorkerDelay, 1), selectSiteDelay(ClusterLoad::computeLinkDelay, 2));
    }

    private long selectSiteDelay(ToLongFunction<List<LoadReport>> siteDelay, int ignoredSiteCount) {
        long[] delays = readyReportsBySite.values().stream()
                .mapToLong(siteDelay)
                .sorted()
                .toArray();
        return delays.length < NodeIds.QUORUM_SIZE
                ? 0
                : delays[Math.max(NodeIds.QUORUM_SIZE, delays.length - ignoredSiteCount) - 1];
    }

    private static long computeWorkerDelay(List<LoadReport> site) {
        long[] delays = site.stream()
                .flatMapToLong(report -> Arrays.stream(report.workerDelaysNanos()))
                .sorted()
                .toArray();
        return Math.max(delays[Math.max(0, delays.length - 2)], discountSingleQueue(delays[delays.length - 1]));
    }

    private static long computeLinkDelay(List<LoadReport> site) {
        return discountSingleQueue(
                site.stream().mapToLong(LoadReport::linkDelayNanos).max().orElseThrow());
    }

    static long discountSingleQueue(long delayNanos) {
        return delayNanos - SINGLE_QUEUE_ALLOWANCE_NANOS;
    }

    boolean isCongested() {
        return reportsByNode.values().stream().anyMatch(LoadReport::congested);
    }

    /** One node that compiles its code slows no quorum. */
    boolean isSettling() {
        return NodeIds.SITE_COUNT
                        * reportsByNode.values().stream()
                                .filter(LoadReport::settling)
                                .count()
                > reportsByNode.size();
    }

    boolean isAnyParticipantThrottled() {
        return reportsByNode.values().stream()
                .flatMap(report -> report.usages().stream())
                .anyMatch(LoadReport.Usage::throttled);
    }

    long computeHighestServedRate() {
        return streamParticipantRates(LoadReport.Usage::servedRate).max().orElse(0);
    }

    /** Returns whether one participant uses more than all others together. */
    boolean hasDominantParticipant() {
        LongSummaryStatistics rates = streamParticipantRates(usage -> Math.max(usage.rate(), usage.servedRate()))
                .summaryStatistics();
        return 2 * Math.max(0, rates.getMax()) > rates.getSum();
    }

    private LongStream streamParticipantRates(ToLongFunction<LoadReport.Usage> rate) {
        return usages.values().stream()
                .mapToLong(byNode -> byNode.values().stream().mapToLong(rate).sum());
    }

    /** Returns the median of the nodes' proposals, so that all nodes apply the same share. */
    Share selectShare() {
        List<Share> proposals =
                reportsByNode.values().stream().map(LoadReport::proposal).toList();
        return new Share(
                proposals.stream().mapToDouble(Share::rate).sorted().toArray()[proposals.size() / 2],
                2 * proposals.stream().filter(Share::refusing).count() > proposals.size());
    }

    /** Returns the part of {@code clusterRate} for {@code localNode}. The nodes at which the participant asks for more get equal parts. */
    double computeLocalRate(int participantId, int localNode, double clusterRate) {
        Map<Integer, LoadReport.Usage> usagesByNode = usages.getOrDefault(participantId, Map.of());
        double[] demands = reportsByNode.entrySet().stream()
                .filter(entry -> entry.getKey() != localNode)
                .mapToDouble(entry -> estimateDemand(entry.getValue(), usagesByNode.get(entry.getKey())))
                .sorted()
                .toArray();
        double remainingRate = clusterRate;
        int remainingNodeCount = demands.length + 1;
        for (int index = 0; index < demands.length && demands[index] < remainingRate / remainingNodeCount; index++) {
            remainingRate -= demands[index];
            remainingNodeCount--;
        }
        return remainingRate / remainingNodeCount;
    }

    private static double estimateDemand(LoadReport report, LoadReport.@Nullable Usage usage) {
        if (usage == null) {
            return report.usages().size() < LoadReport.MAX_USAGE_COUNT
                    ? 0
                    : (double) report.usages().getLast().rate();
        }
        return usage.throttled() ? Double.POSITIVE_INFINITY : (double) usage.rate();
    }
}
