package io.sagaledger.replica.ownership;

import static io.sagaledger.replica.ownership.TakeoverQueue.DURATION_NANOS;
import static io.sagaledger.replica.ownership.TakeoverQueue.MAX_INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TakeoverQueueTest {
    @Test
    void countsAStallOfTheOwnerAsOneInterval() {
        var queue = new TakeoverQueue(0);
        long stallEndNanos = 2 * DURATION_NANOS;

        for (long elapsedNanos = 0; elapsedNanos < DURATION_NANOS; elapsedNanos += MAX_INTERVAL_NANOS) {
            assertThat(queue.isActive()).isTrue();
            queue.advanceTime(stallEndNanos + elapsedNanos);
        }

        assertThat(queue.isActive()).isFalse();
    }
}
