package io.sagaledger.bench.timing;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The durations of one phase.
 *
 * @param countsByBoundMillis the number of samples up to each bound
 */
record PhaseHistogram(NavigableMap<Double, Double> countsByBoundMillis, long count, double sumMillis) {
    private static final double MILLIS_PER_SECOND = 1000;

    static PhaseHistogram fromMetrics(MetricValues metrics, String phase) {
        MetricValues series = metrics.selectSeries("phase", phase);
        var counts = new TreeMap<Double, Double>();
        series.sumByLabel("phase_seconds_bucket", "le").forEach((bound, count) -> {
            if (!bound.equals("+Inf")) {
                counts.put(Double.parseDouble(bound) * MILLIS_PER_SECOND, count);
            }
        });
        return new PhaseHistogram(
                counts,
                Math.round(series.sumValues("phase_seconds_count")),
                series.sumValues("phase_seconds_sum") * MILLIS_PER_SECOND);
    }

    double getMeanMillis() {
        return count == 0 ? 0 : sumMillis / count;
    }

    /** Interpolates within a bucket, and returns the last bound for a quantile above it. The histogram must not be empty. */
    double computeQuantileMillis(double fraction) {
        double rank = fraction * count;
        Map.Entry<Double, Double> lower = Map.entry(0.0, 0.0);
        for (Map.Entry<Double, Double> upper : countsByBoundMillis.entrySet()) {
            if (upper.getValue() >= rank) {
                double bucketFraction = (rank - lower.getValue()) / (upper.getValue() - lower.getValue());
                return lower.getKey() + (upper.getKey() - lower.getKey()) * bucketFraction;
            }
            lower = upper;
        }
        return lower.getKey();
    }
}
