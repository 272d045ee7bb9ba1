package io.sagaledger.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/** The maximum transfer rates during {@code --preload-keys}. docs/internals/bench.md defines each field. */
public record PreloadReport(
        long keyCount, long emptyPerS, long fullPerS, List<Long> segmentRates, long retriedKeyCount) {
    @JsonProperty("full_speed_percent")
    public long computeFullSpeedPercent() {
        return 100 * fullPerS / Math.max(1, emptyPerS);
    }
}
