package io.sagaledger.replica.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ChannelWindowTest {
    private static final int TICKS_PER_SECOND = 50;
    private static final int ROUND_TRIP_TICKS = 15;
    private static final int CAPACITY_PER_SECOND = 5_000;

    private final ChannelWindow window = new ChannelWindow();
    private final long[] recentSequences = new long[ROUND_TRIP_TICKS];
    private long lastSequence;
    private long confirmedSequence;
    private long refusedCount;
    private int tick;

    @Test
    void keepsAHotDestinationBusyWithUnderASecondOfWorkAndRecovers() {
        runForSeconds(6, 2 * CAPACITY_PER_SECOND, CAPACITY_PER_SECOND);
        long startSequence = confirmedSequence;
        runForSeconds(20, 2 * CAPACITY_PER_SECOND, CAPACITY_PER_SECOND);
        assertThat(lastSequence - confirmedSequence).isLessThan(CAPACITY_PER_SECOND);
        assertThat(confirmedSequence - startSequence).isEqualTo(20L * CAPACITY_PER_SECOND);

        runForSeconds(1, CAPACITY_PER_SECOND / 2, CAPACITY_PER_SECOND);
        refusedCount = 0;
        runForSeconds(10, CAPACITY_PER_SECOND / 2, CAPACITY_PER_SECOND);
        assertThat(refusedCount).isZero();
    }

    @Test
    void refusesNothingDuringAStepOrATakeoverOfTheDestination() {
        runForSeconds(5, CAPACITY_PER_SECOND / 2, CAPACITY_PER_SECOND);
        runForSeconds(2, CAPACITY_PER_SECOND / 2, 0);
        runForSeconds(10, CAPACITY_PER_SECOND / 2, CAPACITY_PER_SECOND);

        assertThat(refusedCount).isZero();
    }

    private void runForSeconds(int seconds, int offeredPerSecond, int servedPerSecond) {
        for (int endTick = tick + seconds * TICKS_PER_SECOND; tick < endTick; tick++) {
            for (int count = 0; count < offeredPerSecond / TICKS_PER_SECOND; count++) {
                if (window.admitMessage(lastSequence - confirmedSequence)) {
                    lastSequence++;
                } else {
                    refusedCount++;
                }
            }
            confirmedSequence = Math.min(
                    recentSequences[tick % ROUND_TRIP_TICKS], confirmedSequence + servedPerSecond / TICKS_PER_SECOND);
            recentSequences[tick % ROUND_TRIP_TICKS] = lastSequence;
            window.recordProgress(
                    confirmedSequence, lastSequence - confirmedSequence, tick * (1_000_000_000L / TICKS_PER_SECOND));
        }
    }
}
