package io.sagaledger.server.adapter;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RawMonotonicClockTest {
    /** Linux slews by at most 10%. The interval exceeds a second, so both fields of the {@code timespec} count. */
    @Test
    void advancesWithTheMonotonicClock() throws InterruptedException {
        var clock = new RawMonotonicClock();
        long startNanos = System.nanoTime();
        long firstSlewNanos = clock.measureSlewNanos();

        Thread.sleep(1_500);

        long changeNanos = clock.measureSlewNanos() - firstSlewNanos;
        assertThat(Math.abs(changeNanos)).isLessThan((System.nanoTime() - startNanos) / 8);
    }
}
