package io.sagaledger.bench.timing;

import io.sagaledger.bench.cluster.Node;
import java.util.Set;
import java.util.TreeMap;

/** One node's metrics at the start and the end of a measured interval of {@code seconds}. */
record NodeInterval(Node node, double seconds, MetricValues start, MetricValues end, MetricValues growth) {
    static final String THREAD_SECONDS = "thread_seconds_total";
    static final Set<String> RUNNING_STATES = Set.of("computing", "sending", "syncing");

    static NodeInterval of(Node node, double seconds, MetricValues start, MetricValues end) {
        return new NodeInterval(node, seconds, start, end, end.subtractValues(start));
    }

    /** Returns false if the node has no timing, as in earlier releases, or if a restart has reset its counters. */
    boolean isMeasured() {
        return !start.sumByLabel("phase_seconds_count", "phase").isEmpty()
                && start.sumValues("process_start_time_seconds") == end.sumValues("process_start_time_seconds");
    }

    static double sumCpuSeconds(MetricValues values) {
        var secondsByState = new TreeMap<>(values.sumByLabel(THREAD_SECONDS, "state"));
        secondsByState.keySet().retainAll(RUNNING_STATES);
        return secondsByState.values().stream().mapToDouble(Double::doubleValue).sum();
    }

    double getCpuCores() {
        return sumCpuSeconds(growth) / seconds;
    }

    double getStealCores() {
        return growth.sumValues("host_steal_seconds_total") / seconds;
    }

    /** Returns the mean number of threads that were in {@code state}. */
    double getThreadCount(String state) {
        return growth.selectSeries("state", state).sumValues(THREAD_SECONDS) / seconds;
    }

    PhaseHistogram getPhase(String phase) {
        return PhaseHistogram.fromMetrics(growth, phase);
    }
}
