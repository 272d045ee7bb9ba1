package io.sagaledger.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WritePacerTest {
    private static final long INTERVAL_NANOS = 250_000;

    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final WritePacer pacer = new WritePacer(channel.eventLoop(), INTERVAL_NANOS);
    private int writeCount;

    @BeforeEach
    void freezeTime() {
        channel.freezeTime();
    }

    @Test
    void delaysTheNextRoundByOneIntervalPerWrite() {
        queueWrites(3);
        assertThat(writeCount).isEqualTo(3);

        queueWrites(1);
        advanceTime(3 * INTERVAL_NANOS - 1);
        assertThat(writeCount).isEqualTo(3);
        advanceTime(1);
        assertThat(writeCount).isEqualTo(4);
    }

    @Test
    void writesImmediatelyAfterAnEmptyRound() {
        queueWrites(1);
        advanceTime(INTERVAL_NANOS);

        queueWrites(1);
        assertThat(writeCount).isEqualTo(2);
    }

    private void queueWrites(int count) {
        for (int index = 0; index < count; index++) {
            pacer.execute(() -> writeCount++);
        }
        channel.runPendingTasks();
    }

    private void advanceTime(long durationNanos) {
        channel.advanceTimeBy(durationNanos, TimeUnit.NANOSECONDS);
        channel.runPendingTasks();
    }
}
