package io.sagaledger.replica.channel;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.replica.Stubs;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.MessageType;
import io.sagaledger.replica.worker.PeerLink;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResendGuardTest {
    private static final long PING_INTERVAL_NANOS = 100_000_000;

    private long nowNanos;
    private final List<byte[]> sentFrames = new ArrayList<>();
    private final HostContext context = new HostContext(
            Stubs.CONFIG,
            Topology.createUniform(5, 1, 1),
            Stubs.PROTOCOL,
            Stubs.createEnvironment(() -> nowNanos, _ -> {}, sentFrames::add));
    private final PeerLink link = context.getLinkToReplica(1, 0);
    private final ResendGuard guard = new ResendGuard();

    @Test
    void blocksNextResendUntilPeerConfirmsTheFrameOfTheFirst() {
        sendMessage();
        assertThat(guard.isResendInFlight(link)).isFalse();
        sendMessage();
        guard.recordResend(link);

        for (int tick = 0; tick < 30; tick++) {
            runTick();
            link.onPong(0, 1, false);
            assertThat(guard.isResendInFlight(link)).isTrue();
        }
        link.onPong(0, 2, false);

        assertThat(guard.isResendInFlight(link)).isFalse();
        assertThat(sentFrames).as("two messages and one ping per tick").hasSize(32);
        runTick();
        assertThat(sentFrames).hasSize(32);
    }

    @Test
    void allowsNextResendWhenPeerStopsResponding() {
        sendMessage();
        guard.recordResend(link);

        for (int tick = 0; tick < 10; tick++) {
            runTick();
        }

        assertThat(guard.isResendInFlight(link)).isFalse();
    }

    @Test
    void allowsResendOnAnotherLink() {
        sendMessage();
        guard.recordResend(link);

        assertThat(guard.isResendInFlight(link)).isTrue();
        assertThat(guard.isResendInFlight(context.getLinkToReplica(2, 0))).isFalse();
    }

    private void sendMessage() {
        link.beginMessage(MessageType.CHANNEL_MESSAGE, 0);
        context.sendFrames();
    }

    private void runTick() {
        nowNanos += PING_INTERVAL_NANOS;
        context.readClock();
        link.onTick();
        context.sendFrames();
    }
}
