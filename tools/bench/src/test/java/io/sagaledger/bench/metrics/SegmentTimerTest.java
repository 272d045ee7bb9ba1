package io.sagaledger.bench.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SegmentTimerTest {
    @Test
    void computesRatesWithoutUntimedEvents() {
        var boundaries = new ArrayList<Long>();
        var timer = new SegmentTimer(3, 2, 2, boundaries::add);

        for (long millis : new long[] {0, 500, 1000, 1050, 1100, 1200, 1500}) {
            timer.recordEvent(TimeUnit.MILLISECONDS.toNanos(millis));
        }

        assertThat(boundaries).containsExactly(3L, 5L, timer.getTotalEventCount());
        assertThat(timer.computeSegmentRates()).containsExactly(20L, 5L);
        assertThat(timer.computeRate(0, 2)).isEqualTo(8);
    }
}
