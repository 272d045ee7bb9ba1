package io.sagaledger.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RefusalControllerTest {
    private static final long SECOND = 1_000_000_000L;
    private static final long CYCLE_NANOS = SECOND / 100;

    private final RefusalController controller = new RefusalController(0);
    private long nowNanos;

    @Test
    void refusesNothingDuringShortBurst() {
        recordDelay(SECOND, false, 3 * SECOND);

        assertThat(controller.getRefusedFraction()).isZero();
    }

    @Test
    void refusesNothingAfterProcessPause() {
        controller.recordQueueDelay(30 * SECOND, false, 30 * SECOND);

        assertThat(controller.getRefusedFraction()).isZero();
    }

    @Test
    void toleratesNoBurstInOverloadedSite() {
        recordDelay(SECOND, true, CYCLE_NANOS);

        assertThat(controller.getRefusedFraction()).isPositive();
    }

    @Test
    void refusesHalfOfTwiceTheCapacityWithShortQueue() {
        long delayNanos = 0;
        while (nowNanos < 30 * SECOND) {
            double utilization = 2 * (1 - controller.getRefusedFraction());
            delayNanos = Math.max(0, delayNanos + Math.round((utilization - 1) * CYCLE_NANOS));
            recordDelay(delayNanos, controller.getRefusedFraction() > 0, CYCLE_NANOS);
        }

        assertThat(controller.getRefusedFraction()).isBetween(0.45, 0.55);
        assertThat(delayNanos).isLessThan(SECOND / 8);
    }

    private void recordDelay(long delayNanos, boolean siteOverloaded, long durationNanos) {
        for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += CYCLE_NANOS) {
            nowNanos += CYCLE_NANOS;
            controller.recordQueueDelay(delayNanos, siteOverloaded, nowNanos);
        }
    }
}
