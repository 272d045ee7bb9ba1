package io.sagaledger.bench.report;

import io.sagaledger.bench.cluster.FaultRunner;
import io.sagaledger.bench.cluster.HostWaitTimes;
import io.sagaledger.bench.cluster.ResourceMonitor;
import io.sagaledger.bench.cluster.Resumption;
import io.sagaledger.bench.cluster.StatusMonitor;
import io.sagaledger.bench.cluster.Takeover;
import io.sagaledger.bench.load.Phase;
import io.sagaledger.bench.metrics.Counter;
import io.sagaledger.bench.metrics.LatencyKind;
import io.sagaledger.bench.metrics.LatencySummary;
import io.sagaledger.bench.metrics.Metrics;
import io.sagaledger.bench.metrics.RunClock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The raw measurements of the load, and their reduction to report figures.
 *
 * @param seconds the metrics of all workers, by second index, until the last answer
 */
public record Measurements(
        RunClock clock,
        List<Metrics> seconds,
        StatusMonitor status,
        ResourceMonitor resources,
        double targetP99Millis) {

    private static final double NANOS_PER_MICROSECOND = 1000;

    public List<TimelinePoint> createTimeline() {
        return IntStream.range(0, seconds.size())
                .mapToObj(index -> TimelinePoint.fromMetrics(
                        index - clock.warmupSeconds(), seconds.get(index), status.getTotals(index)))
                .toList();
    }

    /** The {@code lastPhase} also gets the decisions, latencies and misses that follow its last new saga. */
    public RateReport createRateReport(Phase phase, boolean lastPhase) {
        int drainEndSecond = lastPhase ? seconds.size() : phase.endSecond();
        Metrics scheduled = mergeSeconds(phase.measureSecond(), drainEndSecond);
        // Without a warm-up nothing is in flight at the start, so what is in flight at the end has to count.
        int countEndSecond = phase.measureSecond() == 0 ? drainEndSecond : phase.endSecond();
        Metrics counted = mergeSeconds(phase.measureSecond(), countEndSecond);
        Map<String, Long> cpuNanos = measureCpuNanos(phase.measureSecond(), countEndSecond);
        long totalCpuNanos =
                cpuNanos.values().stream().mapToLong(Long::longValue).sum();
        double cpuDivisor = NANOS_PER_MICROSECOND * counted.getTerminalCount();
        var cpuMicros = new LinkedHashMap<String, Double>();
        cpuNanos.forEach((process, nanos) -> cpuMicros.put(process, computeRatio(nanos, cpuDivisor)));
        return new RateReport(
                phase.rate(),
                computeRatio(counted.getCount(Counter.COMPLETED), phase.getDurationSeconds()),
                computeRatio(counted.getTerminalCount(), phase.getDurationSeconds()),
                computeRatio(counted.getCount(Counter.OVERLOADED), phase.getDurationSeconds()),
                scheduled.summarizeLatency(LatencyKind.TRANSFER),
                summarizeOtherLatencies(scheduled),
                scheduled.getMissCount(),
                mergeSeconds(phase.startSecond(), phase.measureSecond()).getMissCount(),
                findPeakInFlight(phase),
                computeRatio(totalCpuNanos, cpuDivisor),
                cpuMicros,
                computeRatio(
                        totalCpuNanos, (double) RunClock.NANOS_PER_SECOND * (countEndSecond - phase.measureSecond())),
                measureWaitCores(phase.measureSecond(), phase.endSecond(), HostWaitTimes::stealNanos),
                IntStream.range(phase.measureSecond(), phase.endSecond())
                        .mapToDouble(second -> measureWaitCores(second, second + 1, HostWaitTimes::ioWaitNanos))
                        .max()
                        .orElse(0),
                measureWrittenBytes(phase.measureSecond(), countEndSecond, counted.getTerminalCount()),
                findPeakMemory(phase),
                findSlowSeconds(phase),
                scheduled.countAnswersByMillis(LatencyKind.TRANSFER),
                targetP99Millis);
    }

    public FaultReport createFaultReport(
            List<FaultRunner.InjectedFault> faults,
            List<Takeover> takeovers,
            List<Resumption> resumptions,
            Map<String, @Nullable Long> refusedMillisBySite) {
        return new FaultReport(
                faults,
                takeovers.isEmpty() ? null : takeovers.getFirst(),
                takeovers,
                resumptions,
                refusedMillisBySite,
                measureGrowth(StatusMonitor.Totals::ownerChangeCount),
                measureGrowth(StatusMonitor.Totals::fencedDecisions),
                mergeSeconds(0, seconds.size()).getCount(Counter.STALE_VERDICT));
    }

    private Metrics mergeSeconds(int startSecond, int endSecond) {
        var merged = new Metrics();
        seconds.subList(startSecond, endSecond).forEach(merged::addMetrics);
        return merged;
    }

    private static Map<String, LatencySummary> summarizeOtherLatencies(Metrics metrics) {
        var summaries = new LinkedHashMap<String, LatencySummary>();
        for (LatencyKind kind : LatencyKind.values()) {
            LatencySummary summary = metrics.summarizeLatency(kind);
            if (kind != LatencyKind.TRANSFER && summary.count() > 0) {
                summaries.put(kind.name().toLowerCase(Locale.ROOT), summary);
            }
        }
        return summaries;
    }

    private Map<String, Long> measureCpuNanos(int startSecond, int endSecond) {
        ResourceMonitor.Sample start = resources.getSample(startSecond);
        ResourceMonitor.Sample end = resources.getSample(endSecond);
        var cpuNanos = new LinkedHashMap<String, Long>();
        cpuNanos.put("nodes", end.nodeCpuNanos() - start.nodeCpuNanos());
        cpuNanos.put("proxy", end.proxyCpuNanos() - start.proxyCpuNanos());
        cpuNanos.put("generator", end.generatorCpuNanos() - start.generatorCpuNanos());
        // A process on another host is not measured, which is different from using no CPU.
        cpuNanos.values().removeIf(nanos -> nanos == 0);
        return cpuNanos;
    }

    /** Returns the bytes per transfer and replica. Each site on this host has one replica of every shard. */
    private double measureWrittenBytes(int startSecond, int endSecond, long transferCount) {
        ResourceMonitor.Sample end = resources.getSample(endSecond);
        return computeRatio(
                end.nodeWrittenBytes() - resources.getSample(startSecond).nodeWrittenBytes(),
                (double) transferCount * end.residentBytesBySite().size());
    }

    private double measureWaitCores(int startSecond, int endSecond, ToLongFunction<HostWaitTimes> field) {
        long waitNanos = field.applyAsLong(resources.getSample(endSecond).hostWaits())
                - field.applyAsLong(resources.getSample(startSecond).hostWaits());
        return computeRatio(waitNanos, (double) RunClock.NANOS_PER_SECOND * (endSecond - startSecond));
    }

    private long findPeakInFlight(Phase phase) {
        return getStatusValues(phase.measureSecond(), phase.endSecond(), StatusMonitor.Totals::inFlight)
                .max()
                .orElse(0);
    }

    private long measureGrowth(ToLongFunction<StatusMonitor.Totals> field) {
        var values =
                getStatusValues(clock.warmupSeconds(), seconds.size(), field).summaryStatistics();
        return values.getCount() == 0 ? 0 : values.getMax() - values.getMin();
    }

    private LongStream getStatusValues(int startSecond, int endSecond, ToLongFunction<StatusMonitor.Totals> field) {
        return IntStream.range(startSecond, endSecond)
                .mapToObj(index -> Optional.ofNullable(status.getTotals(index)))
                .flatMap(Optional::stream)
                .mapToLong(field);
    }

    private Map<String, Long> findPeakMemory(Phase phase) {
        var peakBytesBySite = new TreeMap<String, Long>();
        for (int second = phase.measureSecond(); second <= phase.endSecond(); second++) {
            resources
                    .getSample(second)
                    .residentBytesBySite()
                    .forEach((site, bytes) -> peakBytesBySite.merge(site, bytes, Math::max));
        }
        return peakBytesBySite;
    }

    private List<Integer> findSlowSeconds(Phase phase) {
        return IntStream.range(phase.measureSecond(), phase.endSecond())
                .filter(index -> seconds.get(index)
                        .summarizeLatency(LatencyKind.TRANSFER)
                        .exceedsP99(RateReport.getSlowP99Millis(targetP99Millis)))
                .mapToObj(index -> index - clock.warmupSeconds())
                .toList();
    }

    /** Rounds to one decimal, and returns 0 if {@code denominator} is 0. */
    private static double computeRatio(long numerator, double denominator) {
        return denominator == 0 ? 0 : Math.round(10 * (numerator / denominator)) / 10.0;
    }
}
