package io.sagaledger.replica.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChannelWindowTest {
    private static final int TICKS_PER_SECOND = 50;
    private static final int ROUND_TRIP_TICKS = 15;
    private static final int CAPACITY_PER_SECOND = 5_000;

    private ChannelWindow window = new ChannelWindow();
    private final long[] recentSequences = new long[ROUND_TRIP_TICKS];
    private long lastSequence;
    private long confirmedSequence;
    private long refusedCount;
    private int otherCount;
    private int otherOfferedPerSecond;
    private long otherRefusedCount;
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

    @ParameterizedTest
    @CsvSource({"1,50", "1,1000", "8,250"})
    void refusesOnlyTheParticipantThatFloodsTheDestination(int participantCount, int offeredPerSecond) {
        otherCount = participantCount;
        otherOfferedPerSecond = offeredPerSecond;
        runForSeconds(5, 0, CAPACITY_PER_SECOND);

        runForSeconds(30, 4 * CAPACITY_PER_SECOND, CAPACITY_PER_SECOND);

        assertThat(refusedCount).isPositive();
        assertThat(otherRefusedCount).isZero();
        assertThat(lastSequence - confirmedSequence).isLessThan(CAPACITY_PER_SECOND);
    }

    @Test
    void boundsTheBacklogOfManyLightParticipants() {
        otherCount = 200;
        otherOfferedPerSecond = 50;

        runForSeconds(30, 0, CAPACITY_PER_SECOND);

        assertThat(lastSequence - confirmedSequence).isLessThan(CAPACITY_PER_SECOND);
    }

    /** Offers the messages of one tick, and returns how many were refused. */
    private int offerMessages(int participantId, int offeredPerSecond) {
        int refusalCount = 0;
        for (int count = 0; count < offeredPerSecond / TICKS_PER_SECOND; count++) {
            if (window.admitMessage(lastSequence - confirmedSequence, participantId)) {
                lastSequence++;
            } else {
                refusalCount++;
            }
        }
        return refusalCount;
    }

    private void runForSeconds(int seconds, int offeredPerSecond, int servedPerSecond) {
        for (int endTick = tick + seconds * TICKS_PER_SECOND; tick < endTick; tick++) {
            refusedCount += offerMessages(0, offeredPerSecond);
            for (int participantId = 1; participantId <= otherCount; participantId++) {
                otherRefusedCount += offerMessages(participantId, otherOfferedPerSecond);
            }
            confirmedSequence = Math.min(
                    recentSequences[tick % ROUND_TRIP_TICKS], confirmedSequence + servedPerSecond / TICKS_PER_SECOND);
            recentSequences[tick % ROUND_TRIP_TICKS] = lastSequence;
            if (confirmedSequence == lastSequence) {
                window = new ChannelWindow();
            }
            window.recordProgress(
                    confirmedSequence, lastSequence - confirmedSequence, tick * (1_000_000_000L / TICKS_PER_SECOND));
        }
    }
}
