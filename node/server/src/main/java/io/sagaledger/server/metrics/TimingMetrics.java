package io.sagaledger.server.metrics;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.Unit;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.server.timing.HopTimer;
import io.sagaledger.server.timing.Phase;
import io.sagaledger.server.timing.PhaseTimes;
import io.sagaledger.server.timing.ThreadTimes;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The metrics from which {@code bench} builds its time table. */
public final class TimingMetrics {
    private TimingMetrics() {}

    public static void registerPhases(MetricRegistry registry, PhaseTimes phases, HopTimer hops) {
        double[] boundsSeconds = DoubleStream.concat(
                        LongStream.of(PhaseTimes.getBoundsNanos()).mapToDouble(Unit::nanosToSeconds),
                        DoubleStream.of(Double.POSITIVE_INFINITY))
                .toArray();
        registry.addHistogram(
                "phase_seconds",
                "Durations of the phases of a transfer, from a sample of the batches, frames and entries",
                () -> Stream.of(Phase.values())
                        .map(phase -> HistogramDataPointSnapshot.builder()
                                .labels(Labels.of("phase", phase.getLabel()))
                                .classicHistogramBuckets(
                                        ClassicHistogramBuckets.of(boundsSeconds, phases.getBucketCounts(phase)))
                                .sum(Unit.nanosToSeconds(phases.getSumNanos(phase)))
                                .build())
                        .toList());
        registry.addLabelledGauge(
                "site_round_trip_seconds",
                "Least recent round trip to the workers of a site",
                () -> labelValues(
                        hops.getMinRoundTripNanos(),
                        site -> Labels.of("peer_site", NodeIds.formatSite(site)),
                        Unit::nanosToSeconds));
    }

    public static void registerThreads(MetricRegistry registry, ThreadTimes threads) {
        registry.addLabelledCounter(
                "thread_seconds",
                "Time of the threads of each kind, by what they spent it on",
                () -> labelValues(
                        threads.readTotalNanos(),
                        key -> Labels.of(
                                "kind",
                                key.kind().getLabel(),
                                "state",
                                key.state().getLabel()),
                        Unit::nanosToSeconds));
        registry.addLabelledCounter(
                "thread_allocated_bytes",
                "Heap that the threads of each kind have allocated",
                () -> labelValues(
                        threads.readAllocatedBytes(), kind -> Labels.of("kind", kind.getLabel()), Long::valueOf));
        registry.addLabelledCounter(
                "host_steal_seconds", "Time that the host's cores have waited for the hypervisor", () -> {
                    Map<Labels, Number> values = new HashMap<>();
                    threads.readStealNanos().ifPresent(nanos -> values.put(Labels.EMPTY, Unit.nanosToSeconds(nanos)));
                    return values;
                });
    }

    private static <K> Map<Labels, Number> labelValues(
            Map<K, Long> values, Function<K, Labels> labeler, LongFunction<Number> converter) {
        Map<Labels, Number> labelled = new HashMap<>();
        values.forEach((key, value) -> labelled.put(labeler.apply(key), converter.apply(value)));
        return labelled;
    }
}
