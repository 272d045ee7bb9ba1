package io.sagaledger.bench.report;

import io.sagaledger.bench.timing.TimeTable;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The measurements of the load, before the final checks. */
public record LoadReport(
        List<RateReport> rates,
        FaultReport faults,
        List<TimelinePoint> timeline,
        List<TimeTable> timeTables,
        @Nullable FloodReport flood) {
    /** Returns the highest rate that met the p99 target, or the first rate if none did. */
    public RateReport selectHeadlineRate() {
        return rates.stream()
                .filter(RateReport::meetsP99Target)
                .max(Comparator.comparingDouble(RateReport::offeredPerS))
                .orElse(rates.getFirst());
    }

    public long getTerminalCount() {
        return timeline.stream().mapToLong(TimelinePoint::terminal).sum();
    }
}
