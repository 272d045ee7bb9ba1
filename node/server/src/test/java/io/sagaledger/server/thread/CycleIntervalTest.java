package io.sagaledger.server.thread;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CycleIntervalTest {
    private static final long MILLISECOND = 1_000_000;
    private static final CycleInterval.Sample IDLE = new CycleInterval.Sample(0.1 * MILLISECOND, 0.01);
    private static final CycleInterval.Sample BUSY = new CycleInterval.Sample(6.0 * MILLISECOND, 0.05);
    private static final CycleInterval.Sample SCARCE = new CycleInterval.Sample(2.0 * MILLISECOND, 1);

    private final CycleInterval interval = new CycleInterval(MILLISECOND);

    @Test
    void spendsLatencyBudgetOnlyWhileCyclesAreCostly() {
        recordSamples(interval, BUSY);
        assertThat(interval.getNanos()).isEqualTo(CycleInterval.BUDGET_INTERVAL_NANOS);

        recordSamples(interval, IDLE);
        assertThat(interval.getNanos()).isEqualTo(MILLISECOND);
    }

    @Test
    void exceedsBudgetOnlyWhileCoresAreScarce() {
        recordSamples(interval, SCARCE);
        assertThat(interval.getNanos()).isEqualTo(20 * MILLISECOND);

        recordSamples(interval, IDLE);
        assertThat(interval.getNanos()).isEqualTo(MILLISECOND);
    }

    @Test
    void keepsIntervalShortWhileWaitsAreModerate() {
        recordSamples(interval, SCARCE);
        recordSamples(interval, new CycleInterval.Sample(2.0 * MILLISECOND, 0.25));

        assertThat(interval.getNanos()).isBetween(5 * MILLISECOND, 10 * MILLISECOND);
    }

    @Test
    void keepsConfiguredMinimumAboveBudget() {
        var configured = new CycleInterval(30 * MILLISECOND);

        recordSamples(configured, SCARCE);

        assertThat(configured.getNanos()).isEqualTo(30 * MILLISECOND);
    }

    @Test
    void spacesEntriesOnlyUnderLoadAndBetweenShortCycles() {
        recordSamples(interval, IDLE);
        assertThat(interval.getEntryIntervalNanos()).isZero();

        recordSamples(interval, BUSY);
        assertThat(interval.getEntryIntervalNanos()).isEqualTo(2 * CycleInterval.BUDGET_INTERVAL_NANOS);

        recordSamples(interval, SCARCE);
        assertThat(interval.getEntryIntervalNanos()).isLessThan(interval.getNanos());
    }

    private static void recordSamples(CycleInterval target, CycleInterval.Sample sample) {
        IntStream.range(0, 100).forEach(_ -> target.recordSample(sample));
    }
}
