package io.sagaledger.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RefusalControllerTest {
    private static final long SECOND = 1_000_000_000L;
    private static final long CYCLE_NANOS = SECOND / 100;

    private final RefusalController controller = new RefusalController(SECOND / 10);
    private long delayNanos;
    private double refusedFraction;

    @Test
    void refusesHalfOfTwiceTheCapacityWithShortQueue() {
        offerLoad(2, 30 * SECOND);

        assertThat(refusedFraction).isBetween(0.45, 0.55);
        assertThat(delayNanos).isLessThan(SECOND / 8);
    }

    @Test
    void stopsRefusingSoonAfterTheLoadFalls() {
        offerLoad(2, 30 * SECOND);
        offerLoad(0.5, 3 * SECOND);

        assertThat(refusedFraction).isZero();
    }

    /** Simulates a queue that is offered {@code utilization} times its capacity. */
    private void offerLoad(double utilization, long durationNanos) {
        for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += CYCLE_NANOS) {
            delayNanos = Math.max(0, delayNanos + Math.round((utilization * (1 - refusedFraction) - 1) * CYCLE_NANOS));
            refusedFraction = controller.updateFraction(delayNanos, CYCLE_NANOS);
        }
    }
}
