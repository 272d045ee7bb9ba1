package io.sagaledger.replica.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteWindowTest {
    private static final long SECOND = 1_000_000_000L;
    private static final long ROUND_TRIP_NANOS = SECOND / 10;
    private static final int UNLIMITED_DEMAND = 1_000_000;

    private final WriteWindow window = new WriteWindow(384);
    private long nowNanos;

    @BeforeEach
    void measureBaseline() {
        runTick(0);
        window.recordLatency(ROUND_TRIP_NANOS, 1, 384, 0, SenderLoad.NORMAL);
    }

    @ParameterizedTest
    @ValueSource(ints = {20_000, 60_000, 500_000})
    void convergesToTheRoundTripAndTheTargetDelay(int writesPerSecond) {
        sendWindows(writesPerSecond);

        assertThat((double) window.getSize() / writesPerSecond).isBetween(0.18, 0.2);
    }

    @Test
    void returnsToItsMinimumWhenDemandEnds() {
        sendWindows(60_000);

        for (int tick = 0; tick < 750; tick++) {
            runTick(20_000_000);
        }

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
        assertThat(window.getSize()).isBetween(12, 13);

        sendWindows(500);
        assertThat(window.getSize()).isBetween(384, 385);
    }

    @Test
    void keepsItsSizeAfterAStall() {
        sendWindows(60_000);
        int initialSize = window.getSize();

        for (int index = 0; index < initialSize; index++) {
            window.recordLatency(SECOND, 1, initialSize, initialSize, SenderLoad.NORMAL);
        }

        assertThat(window.getSize()).isGreaterThanOrEqualTo(initialSize * 9 / 10);
    }

    @Test
    void dividesTheMinimumAmongTheReplicasOfAWorker() {
        window.onTick(1, -1, 300, 1_000, nowNanos);

        assertThat(window.getSize()).isEqualTo(7);
    }

    private void sendWindows(int writesPerSecond) {
        for (int round = 0; round < 200; round++) {
            int writeCount = window.getSize();
            long latencyNanos = Math.max(ROUND_TRIP_NANOS, writeCount * SECOND / writesPerSecond);
            window.addWeight(writeCount);
            for (int index = 0; index < writeCount; index++) {
                window.recordLatency(latencyNanos, 1, writeCount, UNLIMITED_DEMAND, SenderLoad.NORMAL);
            }
            runTick(latencyNanos);
            window.removeWeight(writeCount);
        }
    }

    private void runTick(long elapsedNanos) {
        nowNanos += elapsedNanos;
        window.onTick(1, -1, 1, 1_000, nowNanos);
    }
}
