package io.sagaledger.bench.timing;

import static io.sagaledger.bench.timing.Statistics.roundValue;

import io.sagaledger.bench.cluster.Node;
import io.sagaledger.bench.timing.TimeTable.LastNode;
import io.sagaledger.bench.timing.TimeTable.PhaseRow;
import io.sagaledger.bench.timing.TimeTable.Spread;
import io.sagaledger.bench.timing.TimeTable.ThreadRow;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reduces the nodes' metrics of one interval to a {@link TimeTable}. */
final class TimeTableBuilder {
    static final List<String> STATES =
            List.of("computing", "sending", "syncing", "waiting_for_disk", "waiting_for_core", "idle");

    private static final List<String> PHASES = List.of(
            "gateway_to_worker",
            "forward",
            "entry_wait",
            "owner_commit",
            "follower_commit",
            "commit_to_apply",
            "apply",
            "channel_hop",
            "response");
    private static final Set<String> WIDE_AREA_PHASES = Set.of("forward", "owner_commit", "follower_commit");

    /** A smaller excess over the median node, in cores or threads, explains nothing. */
    private static final double MIN_CAUSE_EXCESS = 0.05;

    private record Cause(String format, ToDoubleFunction<NodeInterval> measure) {}

    private static final List<Cause> CAUSES = List.of(
            new Cause("a slower machine: %.2f cores of steal", NodeInterval::getStealCores),
            new Cause("too few cores: %.2f threads waited for one", node -> node.getThreadCount("waiting_for_core")),
            new Cause("a slower disk: %.2f threads waited for it", node -> node.getThreadCount("waiting_for_disk")),
            new Cause("more work: %.2f busy cores", NodeInterval::getCpuCores));

    private final List<NodeInterval> nodes;
    private final MetricValues total;
    private final long sagaCount;

    /** {@code nodes} must not be empty. */
    TimeTableBuilder(List<NodeInterval> nodes) {
        this.nodes = nodes;
        total = nodes.stream()
                .map(NodeInterval::growth)
                .reduce(MetricValues::addValues)
                .orElseThrow();
        sagaCount = countSagas(NodeInterval::end) - countSagas(NodeInterval::start);
    }

    TimeTable buildTable(double offeredPerSecond, List<Node> allNodes) {
        List<Node> measured = nodes.stream().map(NodeInterval::node).toList();
        return new TimeTable(
                offeredPerSecond,
                sagaCount,
                NetworkLimits.computeLimits(
                        nodes, allNodes.stream().map(Node::site).distinct().toList()),
                PHASES.stream()
                        .filter(phase ->
                                PhaseHistogram.fromMetrics(total, phase).count() > 0)
                        .map(this::createPhaseRow)
                        .toList(),
                Stream.of(NodeInterval.THREAD_SECONDS, "thread_allocated_bytes_total")
                        .flatMap(name -> total.sumByLabel(name, "kind").keySet().stream())
                        .distinct()
                        .map(this::createThreadRow)
                        .sorted(Comparator.comparingDouble(ThreadRow::cpuUsPerSaga)
                                .reversed())
                        .toList(),
                measureNodes(NodeInterval::getCpuCores),
                measureNodes(NodeInterval::getStealCores),
                findLastNode(),
                allNodes.stream()
                        .filter(node -> !measured.contains(node))
                        .map(Node::id)
                        .toList());
    }

    /** All replicas of a shard count the same sagas, so the most advanced one counts for the shard. */
    private long countSagas(Function<NodeInterval, MetricValues> time) {
        Map<String, Double> counts = new HashMap<>();
        for (NodeInterval node : nodes) {
            for (String name : List.of("sagas_completed_total", "sagas_compensated_total")) {
                time.apply(node)
                        .sumByLabel(name, "shard")
                        .forEach((shard, count) -> counts.merge(name + shard, count, Math::max));
            }
        }
        return counts.values().stream().mapToLong(Math::round).sum();
    }

    private PhaseRow createPhaseRow(String phase) {
        PhaseHistogram histogram = PhaseHistogram.fromMetrics(total, phase);
        return new PhaseRow(
                phase,
                histogram.count(),
                roundValue(histogram.getMeanMillis()),
                roundValue(histogram.computeQuantileMillis(0.5)),
                roundValue(histogram.computeQuantileMillis(0.99)),
                Spread.fromValues(nodes.stream()
                        .map(node -> node.getPhase(phase))
                        .filter(nodeHistogram -> nodeHistogram.count() > 0)
                        .mapToDouble(PhaseHistogram::getMeanMillis)
                        .toArray()));
    }

    private ThreadRow createThreadRow(String kind) {
        MetricValues series = total.selectSeries("kind", kind);
        double threadSeconds = series.sumValues(NodeInterval.THREAD_SECONDS);
        Map<String, Double> secondsByState = series.sumByLabel(NodeInterval.THREAD_SECONDS, "state");
        Map<String, Double> percentByState = new LinkedHashMap<>();
        STATES.forEach(state ->
                percentByState.put(state, divideValues(100 * secondsByState.getOrDefault(state, 0.0), threadSeconds)));
        return new ThreadRow(
                kind,
                divideValues(
                        threadSeconds,
                        nodes.stream().mapToDouble(NodeInterval::seconds).sum()),
                percentByState,
                divideValues(1e6 * NodeInterval.sumCpuSeconds(series), (double) sagaCount),
                divideValues(series.sumValues("thread_allocated_bytes_total"), (double) sagaCount));
    }

    private static double divideValues(double dividend, double divisor) {
        return divisor <= 0 ? 0 : roundValue(dividend / divisor);
    }

    private Spread measureNodes(ToDoubleFunction<NodeInterval> measure) {
        return Spread.fromValues(nodes.stream().mapToDouble(measure).toArray());
    }

    private LastNode findLastNode() {
        NodeInterval last = nodes.stream()
                .max(Comparator.comparingDouble(TimeTableBuilder::sumLocalMillis))
                .orElseThrow();
        Spread localMillis = measureNodes(TimeTableBuilder::sumLocalMillis);
        return new LastNode(last.node().id(), localMillis.worst(), localMillis.median(), findCause(last));
    }

    private static double sumLocalMillis(NodeInterval node) {
        return PHASES.stream()
                .filter(phase -> !WIDE_AREA_PHASES.contains(phase))
                .mapToDouble(phase -> node.getPhase(phase).getMeanMillis())
                .sum();
    }

    /** Describes the measure in which {@code node} exceeds the median node most. */
    private @Nullable String findCause(NodeInterval node) {
        String description = null;
        double maxExcess = MIN_CAUSE_EXCESS;
        for (Cause cause : CAUSES) {
            double value = cause.measure().applyAsDouble(node);
            double median = measureNodes(cause.measure()).median();
            if (value - median > maxExcess) {
                maxExcess = value - median;
                description = String.format(Locale.ROOT, cause.format() + ", against %.2f", value, median);
            }
        }
        return description;
    }
}
