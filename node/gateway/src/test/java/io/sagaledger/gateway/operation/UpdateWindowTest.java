package io.sagaledger.gateway.operation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UpdateWindowTest {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int CHANGE_COUNT = 10_000;

    private record Change(UpdateWindow.Start start, long endNanos) {}

    private final UpdateWindow window = UpdateWindow.createForSettings();
    private long nowNanos;

    @ParameterizedTest
    @ValueSource(ints = {20, 200, 2_000})
    void usesTheCapacityOfTheClusterWithinTheDeadlineOfAChange(int changesPerSecond) {
        long maxLatencyNanos = runChanges(changesPerSecond);

        assertThat(maxLatencyNanos).isLessThan(3 * SECOND_NANOS);
        assertThat(nowNanos / SECOND_NANOS).isLessThan(CHANGE_COUNT / changesPerSecond * 11L / 10 + 5);
    }

    @Test
    void measuresTheClusterAgainAfterAPause() {
        runChanges(5_000);
        nowNanos += 2 * SECOND_NANOS;

        assertThat(runChanges(100)).isLessThan(3 * SECOND_NANOS);
    }

    /** Runs the changes on a cluster that applies one at a time, and returns their highest latency. */
    private long runChanges(int changesPerSecond) {
        Queue<Change> outstanding = new ArrayDeque<>();
        long busyUntilNanos = nowNanos;
        long maxLatencyNanos = 0;
        for (int startedCount = 0; startedCount < CHANGE_COUNT || !outstanding.isEmpty(); ) {
            if (startedCount < CHANGE_COUNT && window.hasRoom(nowNanos)) {

                startedCount++;
                busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + SECOND_NANOS / changesPerSecond;
                outstanding.add(new Change(window.recordStart(nowNanos), busyUntilNanos + ROUND_TRIP_NANOS));
            } else {
                Change change = outstanding.remove();
                nowNanos = change.endNanos();
                window.recordEnd(change.start(), nowNanos);
                maxLatencyNanos =
                        Math.max(maxLatencyNanos, nowNanos - change.start().timeNanos());
            }
        }
        return maxLatencyNanos;
    }
}
