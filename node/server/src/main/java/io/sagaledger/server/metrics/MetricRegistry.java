package io.sagaledger.server.metrics;

import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The node's Prometheus metrics, which are read from their suppliers at each scrape. Their help texts are their reference. */
public final class MetricRegistry {
    private static final String PREFIX = "sagaledger_";

    private final PrometheusRegistry registry = new PrometheusRegistry();

    public MetricRegistry() {
        JvmMemoryMetrics.builder().register(registry);
        JvmGarbageCollectorMetrics.builder().register(registry);
        ProcessMetrics.builder().register(registry);
    }

    public MetricSnapshots collectMetrics() {
        return registry.scrape();
    }

    void addGauge(String name, String help, Supplier<Number> value) {
        addLabelledGauge(name, help, () -> Map.of(Labels.EMPTY, value.get()));
    }

    void addCounter(String name, String help, Supplier<Number> value) {
        addLabelledCounter(name, help, () -> Map.of(Labels.EMPTY, value.get()));
    }

    void addLabelledGauge(String name, String help, Supplier<Map<Labels, Number>> values) {
        registry.register(() -> {
            GaugeSnapshot.Builder gauge =
                    GaugeSnapshot.builder().name(PREFIX + name).help(help);
            values.get()
                    .forEach((labels, value) -> gauge.dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                            .labels(labels)
                            .value(value.doubleValue())
                            .build()));
            return gauge.build();
        });
    }

    void addHistogram(String name, String help, Supplier<List<HistogramSnapshot.HistogramDataPointSnapshot>> values) {
        registry.register(() -> {
            HistogramSnapshot.Builder histogram =
                    HistogramSnapshot.builder().name(PREFIX + name).help(help);
            values.get().forEach(histogram::dataPoint);
            return histogram.build();
        });
    }

    void addLabelledCounter(String name, String help, Supplier<Map<Labels, Number>> values) {
        registry.register(() -> {
            CounterSnapshot.Builder counter =
                    CounterSnapshot.builder().name(PREFIX + name).help(help);
            values.get()
                    .forEach((labels, value) -> counter.dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                            .labels(labels)
                            .value(value.doubleValue())
                            .build()));
            return counter.build();
        });
    }
}
