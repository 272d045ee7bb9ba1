package io.sagaledger.bench.timing;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where the time of one measured interval went, by the metrics of all nodes. docs/internals/bench.md defines each field.
 *
 * @param sagaCount the sagas that the cluster finished, whichever generator sent them
 * @param networkLimits empty unless the round trips between all sites are known
 * @param unmeasuredNodes the nodes that did not answer or were restarted, which no other field includes
 */
public record TimeTable(
        double offeredPerS,
        long sagaCount,
        List<NetworkLimit> networkLimits,
        List<PhaseRow> phases,
        List<ThreadRow> threads,
        Spread cpuCores,
        Spread stealCores,
        LastNode lastNode,
        List<String> unmeasuredNodes) {

    /** The latency that the round trips between the sites alone cause. */
    public record NetworkLimit(String name, double p50Ms, double p99Ms) {}

    /** The value of the median node, of the node at the 90th percentile, and of the worst. */
    public record Spread(double median, double p90, double worst) {
        static Spread fromValues(double[] values) {
            return new Spread(
                    Statistics.selectQuantile(values, 0.5),
                    Statistics.selectQuantile(values, 0.9),
                    Statistics.selectQuantile(values, 1));
        }
    }

    public record PhaseRow(
            String phase, long sampleCount, double meanMs, double p50Ms, double p99Ms, Spread nodeMeanMs) {}

    /** The figures per saga are sums over all nodes. */
    public record ThreadRow(
            String kind,
            double threadsPerNode,
            Map<String, Double> percentByState,
            double cpuUsPerSaga,
            double allocatedBytesPerSaga) {}

    /**
     * The node with the greatest sum of the mean phases that do not depend on its site's distance from the others.
     *
     * @param cause null if the node differs from the median one in nothing that is measured
     */
    public record LastNode(
            String node,
            double localMs,
            double medianLocalMs,
            @Nullable String cause) {}
}
