package io.sagaledger.server.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadinessTest {
    private final Readiness readiness = new Readiness(0);

    @Test
    void becomesReadyAfterItsSiteHasCaughtUpAndThenStaysReady() {
        readiness.recordSample(true, false, 0);
        readiness.recordSiteCatchUp(0);
        readiness.recordSample(true, true, 0);
        assertThat(readiness.isReady(0)).isFalse();

        readiness.recordSample(true, true, Readiness.CATCH_UP_DELAY_NANOS);
        readiness.recordSiteCatchUp(Readiness.GRACE_NANOS);
        readiness.recordSample(true, true, Readiness.GRACE_NANOS);
        assertThat(readiness.isReady(2 * Readiness.GRACE_NANOS - 1)).isTrue();
    }

    @Test
    void becomesReadyAlthoughAnotherNodeOfItsSiteNeverCatchesUp() {
        readiness.recordSample(true, false, 0);
        for (long nowNanos = 0;
                nowNanos <= Readiness.MAX_SITE_WAIT_NANOS;
                nowNanos += Readiness.MAX_SITE_WAIT_NANOS / 10) {
            readiness.recordSiteCatchUp(nowNanos);
            readiness.recordSample(true, true, nowNanos);
        }

        assertThat(readiness.isReady(Readiness.MAX_SITE_WAIT_NANOS)).isTrue();
    }

    @Test
    void outlastsAChangeOfOwnerButNotALostMajority() {
        readiness.recordSample(true, true, 0);
        readiness.recordSample(true, false, 1);
        assertThat(readiness.isReady(2)).isTrue();
        assertThat(readiness.isReady(Readiness.GRACE_NANOS)).isFalse();

        readiness.recordSample(false, false, 2);
        assertThat(readiness.isReady(2)).isFalse();
    }

    @Test
    void blamesAllSitesForASilentShardOnlyAfterThisNodeHasHadAMajority() {
        long timeoutNanos = Readiness.SHARD_TIMEOUT_NANOS;
        readiness.recordSample(false, false, timeoutNanos);

        assertThat(Readiness.isShardAvailable(0, timeoutNanos)).isFalse();
        assertThat(readiness.isShardUnavailableInAllSites(0, 2 * timeoutNanos - 1))
                .isFalse();
        assertThat(readiness.isShardUnavailableInAllSites(0, 2 * timeoutNanos)).isTrue();
    }

    @Test
    void ignoresTheFirstSamplesAfterAPause() {
        readiness.recordSample(true, true, 0);
        long resumeNanos = 10 * Readiness.GRACE_NANOS;
        readiness.recordSample(true, true, resumeNanos);
        assertThat(readiness.isReady(resumeNanos)).isFalse();

        long freshNanos = resumeNanos + Readiness.STALE_SAMPLE_NANOS;
        readiness.recordSample(true, true, freshNanos);
        assertThat(readiness.isReady(freshNanos)).isTrue();
    }
}
