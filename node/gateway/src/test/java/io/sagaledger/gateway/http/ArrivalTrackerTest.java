package io.sagaledger.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArrivalTrackerTest {
    private final EmbeddedChannel timerChannel = new EmbeddedChannel();
    private final InterruptionMonitor monitor = createMonitor();
    private final ArrivalTracker tracker = new ArrivalTracker(monitor);
    private final EmbeddedChannel channel = new EmbeddedChannel(tracker);

    @AfterEach
    void closeMonitor() {
        monitor.close();
    }

    /** A poll of NIO reports at most 1,024 sockets, so one that is not among them can have had input all along. */
    @ParameterizedTest
    @CsvSource({"10,true", "1024,false"})
    void takesAnUnreportedSocketForEmptyOnlyIfThePollsWereComplete(int readySocketCount, boolean expectedAdvance) {
        runTick();
        long inputNanos = System.nanoTime();
        for (int pollCount = 0; pollCount < 3; pollCount++) {
            for (int count = 0; count < readySocketCount; count++) {
                readInput(new EmbeddedChannel(new ArrivalTracker(monitor)));
            }
            runTick();
        }
        readInput(channel);

        assertThat(tracker.getEarliestArrivalNanos() - inputNanos > 0).isEqualTo(expectedAdvance);
    }

    @Test
    void doesNotTakeAFailedAcceptForAnEmptyQueue() {
        long connectNanos = System.nanoTime();
        for (int pollCount = 0; pollCount < 5; pollCount++) {
            channel.writeInbound(new EmbeddedChannel());
            channel.pipeline().fireExceptionCaught(new IOException("Too many open files"));
            assertThatThrownBy(channel::checkException).isInstanceOf(IOException.class);
            runTick();
        }

        assertThat(tracker.getEarliestArrivalNanos() - connectNanos).isNotPositive();
    }

    private InterruptionMonitor createMonitor() {
        timerChannel.freezeTime();
        return new InterruptionMonitor(timerChannel.eventLoop(), () -> true);
    }

    private void runTick() {
        timerChannel.advanceTimeBy(50, TimeUnit.MILLISECONDS);
        timerChannel.runScheduledPendingTasks();
    }

    private static void readInput(EmbeddedChannel connection) {
        connection.writeInbound(Unpooled.wrappedBuffer(new byte[1]));
    }
}
