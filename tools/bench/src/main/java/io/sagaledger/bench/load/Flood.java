package io.sagaledger.bench.load;

import io.sagaledger.bench.metrics.LatencyKind;
import java.util.List;
import java.util.Locale;

/**
 * The traffic of the one participant that floods the cluster. Its figures are kept apart from those of the others.
 *
 * @param rate requests per second, during the measured seconds of each phase
 */
public record Flood(Kind kind, double rate, int workerIndex) {
    public enum Kind {
        WRITES(300_000, LatencyKind.TRANSFER),
        HOLDS(125_000, LatencyKind.ACKNOWLEDGEMENT),
        DECISIONS(300_000, LatencyKind.ACKNOWLEDGEMENT),
        ACCOUNTS(200_000, LatencyKind.ACKNOWLEDGEMENT),
        ENTRIES(20_000, LatencyKind.ENTRIES_PAGE);

        private final double defaultRate;
        private final LatencyKind latencyKind;

        Kind(double defaultRate, LatencyKind latencyKind) {
            this.defaultRate = defaultRate;
            this.latencyKind = latencyKind;
        }

        public double getDefaultRate() {
            return defaultRate;
        }

        public LatencyKind getLatencyKind() {
            return latencyKind;
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Returns the flood's own phases. It starts without a ramp when each warm-up of {@code phases} ends. */
    public List<Phase> createPhases(List<Phase> phases) {
        return phases.stream()
                .map(phase -> new Phase(rate, phase.measureSecond(), 0, phase.measureSecond(), phase.endSecond()))
                .toList();
    }
}
