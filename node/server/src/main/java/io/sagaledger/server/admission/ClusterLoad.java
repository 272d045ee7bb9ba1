package io.sagaledger.server.admission;

import com.carrotsearch.hppc.IntObjectHashMap;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.gateway.operation.ParticipantQueue;
import io.sagaledger.server.admission.LoadReport.Flag;
import io.sagaledger.server.admission.LoadReport.Usage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The load of the cluster, from the recent report of each node. No single site determines it while a quorum of others keeps up. */
final class ClusterLoad {
    /** Participants that together use less than this part of the heaviest one's rate do not justify idle capacity. */
    private static final double MIN_PROTECTED_FRACTION = 0.02;

    /** A lower rate needs under a tenth of a core on all replicas together, so it does not explain a delay of the workers. */
    private static final long MIN_LIMITED_RATE = 2_000L * ParticipantQueue.WRITE_COST;

    /** A queue with more than this part of the cluster's load carries a file rather than interactive traffic. */
    private static final double BULK_FRACTION = 0.25;

    /** Exceeds the variation of an even load, whose requests arrive together after a stall. */
    static final double MAX_STEADY_RATE_FACTOR = 1.4;

    private final Map<Integer, LoadReport> reportsByNode;
    private final Map<Integer, List<LoadReport>> readyReportsBySite = new HashMap<>();

    /** The keys and values of {@code reportsByNode}, in the order of {@link ParticipantLoad#usages}. */
    private final int[] nodes;

    private final LoadReport[] reports;
    private final IntObjectHashMap<ParticipantLoad> participantsById = new IntObjectHashMap<>();
    private final List<ParticipantLoad> participants = new ArrayList<>();

    private final long totalRate;
    private final long heaviestRate;
    private long totalWeight;
    private long listedRate;

    /** The usage of one participant at all nodes. */
    private static final class ParticipantLoad {
        final int id;
        final @Nullable Usage[] usages;
        long rate;
        boolean throttled;

        ParticipantLoad(int id, int nodeCount) {
            this.id = id;
            usages = new Usage[nodeCount];
        }
    }

    ClusterLoad(Map<Integer, LoadReport> reportsByNode) {
        this.reportsByNode = reportsByNode;
        nodes = reportsByNode.keySet().stream().mapToInt(Integer::intValue).toArray();
        reports = reportsByNode.values().toArray(LoadReport[]::new);
        for (int index = 0; index < nodes.length; index++) {
            if (!reports[index].workerDelaysNanos().isEmpty()) {
                readyReportsBySite
                        .computeIfAbsent(NodeIds.getSite(nodes[index]), _ -> new ArrayList<>())
                        .add(reports[index]);
            }
            for (Usage usage : reports[index].usages()) {
                addUsage(index, usage);
            }
        }
        totalRate = Arrays.stream(reports).mapToLong(LoadReport::admittedRate).sum();
        heaviestRate = participants.stream()
                .mapToLong(participant -> participant.rate)
                .max()
                .orElse(0);
    }

    private void addUsage(int nodeIndex, Usage usage) {
        ParticipantLoad participant = participantsById.get(usage.participantId());
        if (participant == null) {
            participant = new ParticipantLoad(usage.participantId(), nodes.length);
            participantsById.put(participant.id, participant);
            participants.add(participant);
        }
        participant.usages[nodeIndex] = usage;
        participant.rate += usage.rate();
        participant.throttled |= usage.throttled();
        listedRate += usage.rate();
        totalWeight += computeWeight(usage);
    }

    /** Returns the delay that refusing work can reduce. */
    long computeDelayNanos() {
        return Math.max(
                totalRate < MIN_LIMITED_RATE ? 0 : computeDelayWithoutSlowestSite(ClusterLoad::computeWorkerDelay),
                computeLinkDelayNanos());
    }

    /** Returns the delay that a scarcity of CPU time causes on a site's slowest worker. */
    long computeCpuDelayNanos() {
        return computeDelayWithoutSlowestSite((site, ignoredSite) -> site.stream()
                .flatMapToLong(report -> streamWorkerDelays(report, ignoredSite)
                        .map(delayNanos -> Math.min(delayNanos, report.maxCpuDelayNanos())))
                .max()
                .orElseThrow());
    }

    /** Returns the highest delay of a site, after ignoring the workers and the shards of the site that lowers it most. */
    private long computeDelayWithoutSlowestSite(ToLongBiFunction<List<LoadReport>, Integer> siteDelay) {
        return IntStream.range(0, NodeIds.SITE_COUNT)
                .mapToObj(ignoredSite -> readyReportsBySite.entrySet().stream()
                        .filter(site -> site.getKey() != ignoredSite)
                        .mapToLong(site -> siteDelay.applyAsLong(site.getValue(), ignoredSite))
                        .summaryStatistics())
                .filter(delays -> delays.getCount() >= NodeIds.QUORUM_SIZE)
                .mapToLong(LongSummaryStatistics::getMax)
                .min()
                .orElse(0);
    }

    /** Ignores the links of two sites, because both ends of a bad link report it. */
    long computeLinkDelayNanos() {
        return readyReportsBySite.values().stream()
                .mapToLong(site -> site.stream()
                        .mapToLong(LoadReport::linkDelayNanos)
                        .max()
                        .orElseThrow())
                .sorted()
                .skip(NodeIds.QUORUM_SIZE - 1)
                .findFirst()
                .orElse(0);
    }

    /**
     * Returns the geometric mean of the two slowest workers. A hot shard refuses its own excess, so its worker alone must not limit the
     * other shards, but a general overload also reaches one worker first.
     */
    private static long computeWorkerDelay(List<LoadReport> site, int ignoredSite) {
        long[] delays = site.stream()
                .flatMapToLong(report -> streamWorkerDelays(report, ignoredSite))
                .sorted()
                .toArray();
        return (long) Math.sqrt((double) delays[Math.max(0, delays.length - 2)] * delays[delays.length - 1]);
    }

    private static LongStream streamWorkerDelays(LoadReport report, int ignoredSite) {
        return report.workerDelaysNanos().stream().mapToLong(delaysNanos -> delaysNanos[ignoredSite]);
    }

    boolean hasFlag(Flag flag) {
        return countFlags(flag) > 0;
    }

    /** One node that compiles its code slows no quorum. */
    boolean isSettling() {
        return NodeIds.SITE_COUNT * countFlags(Flag.SETTLING) > reportsByNode.size();
    }

    private long countFlags(Flag flag) {
        return reportsByNode.values().stream()
                .filter(report -> report.hasFlag(flag))
                .count();
    }

    /** Returns whether the cluster admits little more than it has served for the last minute. */
    boolean isRateSteady() {
        return totalRate
                < MAX_STEADY_RATE_FACTOR
                        * reportsByNode.values().stream()
                                .mapToLong(LoadReport::baselineRate)
                                .sum();
    }

    /** Returns whether most nodes have a worker that runs, or waits for a core, for over half of the time. */
    boolean areMostNodesBusy() {
        long busyCount = reportsByNode.values().stream()
                .filter(report -> report.maxCpuDelayNanos() > WorkerLoad.computeMaxCpuDelayNanos(0.5))
                .count();
        return busyCount >= NodeIds.QUORUM_SIZE && 2 * busyCount > reportsByNode.size();
    }

    boolean isAnyParticipantThrottled() {
        return participants.stream().anyMatch(participant -> participant.throttled);
    }

    /** Counts only the participants that fit into the reports. */
    int getParticipantCount() {
        return participants.size();
    }

    void forEachParticipantId(IntConsumer action) {
        participants.forEach(participant -> action.accept(participant.id));
    }

    /** Returns the admitted cost per second of {@code participantId} at all nodes. */
    double computeRate(int participantId) {
        ParticipantLoad participant = participantsById.get(participantId);
        return participant == null ? 0 : (double) participant.rate;
    }

    /** Returns the admitted cost per second of the participants that did not fit into the reports. */
    long computeUnlistedRate() {
        return totalRate - listedRate;
    }

    boolean isThrottled(int participantId) {
        ParticipantLoad participant = participantsById.get(participantId);
        return participant != null && participant.throttled;
    }

    boolean isBacklogGrowing() {
        return computeServedRate() < totalRate;
    }

    /** Returns the cost per second that the cluster completes. */
    long computeServedRate() {
        return totalRate
                - reportsByNode.values().stream()
                        .mapToLong(LoadReport::backlogGrowthRate)
                        .sum();
    }

    /** Returns the rate of all participants but the heaviest, or infinity if it is too small to protect. */
    double computeProtectedRate() {
        long otherRate = totalRate - heaviestRate;
        return otherRate > MIN_PROTECTED_FRACTION * heaviestRate ? (double) otherRate : Double.POSITIVE_INFINITY;
    }

    /**
     * Returns whether one participant uses clearly more than all others together, and they are worth protecting. A scheme's largest bank
     * can have about half of the load, which includes its verdicts on the others' payments.
     */
    boolean hasDominantParticipant() {
        return heaviestRate > Math.max(MIN_LIMITED_RATE, MAX_STEADY_RATE_FACTOR * computeProtectedRate());
    }

    boolean isBulkQueue(int participantId, int node) {
        ParticipantLoad participant = participantsById.get(participantId);
        for (int index = 0; participant != null && index < nodes.length; index++) {
            Usage usage = participant.usages[index];
            if (usage != null && nodes[index] == node) {
                return computeWeight(usage) > BULK_FRACTION * totalWeight;
            }
        }
        return false;
    }

    /** A queue that waits for its outstanding operations admits nothing in the meantime. */
    private static long computeWeight(Usage usage) {
        return usage.rate() + (long) usage.outstandingCount() * ParticipantQueue.WRITE_COST;
    }

    /** Returns the most that one participant may use if all together may use {@code clusterRate}. */
    double divideRate(double clusterRate) {
        double[] demands = participants.stream()
                .mapToDouble(
                        participant -> participant.throttled ? Double.POSITIVE_INFINITY : (double) participant.rate)
                .toArray();
        Arrays.sort(demands);
        return computeFairShare(clusterRate, demands, Math.max(0, demands.length - 1));
    }

    /** Returns the part of {@code share} for {@code localNode}. The nodes at which the participant asks for more get equal parts. */
    double computeLocalRate(int participantId, int localNode, double share) {
        ParticipantLoad participant = participantsById.get(participantId);
        double[] demands = new double[nodes.length];
        int count = 0;
        for (int index = 0; index < nodes.length; index++) {
            if (nodes[index] != localNode) {
                demands[count++] =
                        estimateDemand(reports[index], participant == null ? null : participant.usages[index]);
            }
        }
        Arrays.sort(demands, 0, count);
        return computeFairShare(share, demands, count);
    }

    /** Returns the max-min fair part of {@code rate} for a consumer without a bound that competes with the first {@code count} demands. */
    private static double computeFairShare(double rate, double[] sortedDemands, int count) {
        double remainingRate = rate;
        int remainingCount = count + 1;
        for (int index = 0; index < count && sortedDemands[index] < remainingRate / remainingCount; index++) {
            remainingRate -= sortedDemands[index];
            remainingCount--;
        }
        return remainingRate / remainingCount;
    }

    private static double estimateDemand(LoadReport report, @Nullable Usage usage) {
        if (usage == null) {
            return report.usages().size() < LoadReport.MAX_USAGE_COUNT
                    ? 0
                    : (double) report.usages().getLast().rate();
        }
        return usage.throttled() ? Double.POSITIVE_INFINITY : (double) usage.rate();
    }
}
