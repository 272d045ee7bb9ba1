package io.sagaledger.storage.task;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BackgroundWritePacerTest {
    private static final long MILLISECOND = 1_000_000;

    private long nowNanos;
    private final BackgroundWritePacer pacer = new BackgroundWritePacer(() -> nowNanos);

    @Test
    void pacesOnlyWhileSyncsAreSlowerThanUsual() {
        recordSyncs(1, 1_000);
        assertThat(measureMillisPerMegabyte()).isZero();

        recordSyncs(30, 5_000);
        assertThat(measureMillisPerMegabyte()).isEqualTo(160);

        recordSyncs(1, 1_000);
        assertThat(measureMillisPerMegabyte()).isZero();
    }

    @Test
    void stopsPacingWhenTheDiskStaysSlow() {
        recordSyncs(1, 1_000);
        recordSyncs(30, 31_000);

        assertThat(measureMillisPerMegabyte()).isZero();
    }

    @Test
    void pacesRelativeToTheNewLatencyOfDiskThatStaysSlow() {
        recordSyncs(1, 1_000);
        recordSyncs(30, 125_000);
        assertThat(measureMillisPerMegabyte()).isZero();

        recordSyncs(200, 2_000);
        assertThat(measureMillisPerMegabyte()).isPositive();
    }

    @Test
    void doesNotPaceDuringSuspension() {
        recordSyncs(1, 1_000);
        recordSyncs(30, 5_000);

        pacer.suspendPacing();
        assertThat(measureMillisPerMegabyte()).isZero();

        recordSyncs(30, 1_000);
        assertThat(measureMillisPerMegabyte()).isPositive();
    }

    private void recordSyncs(long latencyMillis, long durationMillis) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += latencyMillis) {
            nowNanos += latencyMillis * MILLISECOND;
            pacer.recordWalSync(latencyMillis * MILLISECOND);
        }
    }

    private long measureMillisPerMegabyte() {
        pacer.reserveWrite(1_000_000);
        return pacer.reserveWrite(0) / MILLISECOND;
    }
}
