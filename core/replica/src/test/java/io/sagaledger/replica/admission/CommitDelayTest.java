package io.sagaledger.replica.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommitDelayTest {
    private static final long MILLISECOND = 1_000_000;

    private final CommitDelay delay = new CommitDelay();
    private long nowNanos;

    @Test
    void countsAStandingQueueButNoSingleSlowWrite() {
        measureDelayMillis(160);

        assertThat(measureDelayMillis(900, 160, 400)).isZero();
        assertThat(measureDelayMillis(300, 261, 400)).isEqualTo(100);
    }

    @Test
    void learnsAnotherBaselineWhenASiteFails() {
        delay.recordQuorum(1, 0b11111);
        measureDelayMillis(160);
        delay.recordQuorum(1, 0b11101);

        assertThat(measureDelayMillis(260)).isZero();
        assertThat(measureDelayMillis(291)).isEqualTo(30);
    }

    private long measureDelayMillis(long... latenciesMillis) {
        for (long latencyMillis : latenciesMillis) {
            delay.recordLatency(latencyMillis * MILLISECOND);
        }
        nowNanos += 100 * MILLISECOND;
        return delay.measureDelayNanos(false, nowNanos) / MILLISECOND;
    }
}
