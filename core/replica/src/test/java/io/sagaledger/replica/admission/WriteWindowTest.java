package io.sagaledger.replica.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteWindowTest {
    private static final long SECOND = 1_000_000_000L;
    private static final long ROUND_TRIP_NANOS = SECOND / 10;
    private static final int UNLIMITED_DEMAND = 1_000_000;

    private final WriteWindow window = new WriteWindow(384);

    @ParameterizedTest
    @ValueSource(ints = {1_000, 5_000, 60_000})
    void convergesToHalfASecondOfCapacity(int writesPerSecond) {
        sendWindows(writesPerSecond);

        assertThat((double) window.getSize() / writesPerSecond).isBetween(0.45, 0.55);
    }

    @Test
    void returnsToItsMinimumWhenDemandEnds() {
        sendWindows(60_000);

        window.recordLatency(ROUND_TRIP_NANOS, 1, 0);

        assertThat(window.getSize()).isEqualTo(384);
    }

    @Test
    void holdsOneSecondOfACapacityBelowItsMinimum() {
        sendWindows(100);

        assertThat(window.getSize()).isBetween(90, 110);
    }

    @Test
    void staysOpenAtAnyLatencyAndRegainsItsMinimum() {
        sendWindows(1);
        assertThat(window.getSize()).isEqualTo(12);

        sendWindows(500);
        assertThat(window.getSize()).isEqualTo(384);
    }

    private void sendWindows(int writesPerSecond) {
        for (int round = 0; round < 30; round++) {
            int writeCount = window.getSize();
            long latencyNanos = Math.max(ROUND_TRIP_NANOS, writeCount * SECOND / writesPerSecond);
            for (int index = 0; index < writeCount; index++) {
                window.recordLatency(latencyNanos, 1, UNLIMITED_DEMAND);
            }
        }
    }
}
