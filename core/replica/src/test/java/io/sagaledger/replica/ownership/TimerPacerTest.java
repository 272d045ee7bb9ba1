package io.sagaledger.replica.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Models one of 60 equal shards, whose entries commit in 80 ms and then queue for a worker. */
class TimerPacerTest {
    private static final long TICK_MILLIS = 20;
    private static final long COMMIT_MILLIS = 80;

    private record Result(long durationMillis, long maxDelayMillis) {}

    @Test
    void keepsTheDelayOfABacklogBelowThatOfAdmissionControl() {
        Result result = fireTimers(25_000, 5_000, 0);

        assertThat(result.maxDelayMillis()).isLessThan(100);
        assertThat(result.durationMillis()).isLessThan(9_000);
    }

    @Test
    void speedsUpOnAnIdleWorker() {
        assertThat(fireTimers(300_000, 1_000_000, 0).durationMillis()).isLessThan(6_000);
    }

    @Test
    void firesALargeBacklogInTimeWhileOtherWorkDelaysEveryEntry() {
        assertThat(fireTimers(1_500_000, 1_000_000, 200).durationMillis()).isBetween(20_000L, 28_000L);
    }

    @Test
    void doesNotGrowWithoutABacklog() {
        var pacer = new TimerPacer(60);
        int initialCount = pacer.selectCount(0, 0, 0);

        for (long nowMillis = 0; nowMillis < 10_000; nowMillis += TICK_MILLIS) {
            assertThat(pacer.selectCount(COMMIT_MILLIS, 0, toNanos(nowMillis))).isEqualTo(initialCount);
        }
    }

    /** {@code otherDelayMillis} applies to every entry after the first second, at whose end all timers are due. */
    private static Result fireTimers(long timerCount, long timersPerSecond, long otherDelayMillis) {
        var pacer = new TimerPacer(60);
        var applyMillis = new ArrayDeque<Long>();
        double workerFreeMillis = 0;
        long maxDelayMillis = 0;
        long nowMillis = -1_000;
        for (long remainingCount = timerCount; remainingCount > 0; nowMillis += TICK_MILLIS) {
            while (!applyMillis.isEmpty() && applyMillis.element() <= nowMillis) {
                pacer.onEntryApplied(toNanos(applyMillis.remove()));
            }
            int count = pacer.selectCount(Math.max(0, nowMillis), 0, toNanos(nowMillis));
            pacer.onEntryProposed(toNanos(nowMillis));
            if (nowMillis < 0) {
                applyMillis.add(nowMillis + COMMIT_MILLIS);
                continue;
            }
            remainingCount -= count;
            workerFreeMillis = Math.max(workerFreeMillis, (double) (nowMillis + COMMIT_MILLIS + otherDelayMillis))
                    + 1_000.0 * count / timersPerSecond;
            applyMillis.add((long) workerFreeMillis);
            maxDelayMillis = Math.max(maxDelayMillis, (long) workerFreeMillis - nowMillis - COMMIT_MILLIS);
        }
        return new Result((long) workerFreeMillis, maxDelayMillis);
    }

    private static long toNanos(long millis) {
        return TimeUnit.MILLISECONDS.toNanos(millis + 1_000);
    }
}
