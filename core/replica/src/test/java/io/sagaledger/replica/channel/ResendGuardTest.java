package io.sagaledger.replica.channel;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.replica.Stubs;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.MessageType;
import io.sagaledger.replica.worker.PeerLink;
import io.sagaledger.replica.worker.WorkerCondition;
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
    private final ChannelLinks links = new ChannelLinks(context);
    private final ChannelLink channelLink = links.getLink(link);
    private final ResendGuard guard = new ResendGuard();

    @Test
    void blocksNextResendUntilPeerConfirmsTheFrameOfTheFirst() {
        sendMessage();
        assertThat(guard.isResendInFlight(channelLink, 0, 1)).isFalse();
        sendMessage();
        guard.recordResend(channelLink, 0, 1);

        for (int tick = 0; tick < 30; tick++) {
            runTick();
            link.onPong(0, 1, WorkerCondition.HEALTHY);
            assertThat(guard.isResendInFlight(channelLink, 0, 1)).isTrue();
        }
        link.onPong(0, 2, WorkerCondition.HEALTHY);

        assertThat(guard.isResendInFlight(channelLink, 0, 1)).isFalse();
        assertThat(sentFrames).as("two messages and one ping per tick").hasSize(32);
        runTick();
        assertThat(sentFrames).hasSize(32);
    }

    @Test
    void allowsNextResendWhenPeerStopsResponding() {
        sendMessage();
        guard.recordResend(channelLink, 0, 1);

        for (int tick = 0; tick < 10; tick++) {
            runTick();
        }

        assertThat(guard.isResendInFlight(channelLink, 0, 1)).isFalse();
    }

    @Test
    void allowsResendOnAnotherLinkOrChannel() {
        sendMessage();
        guard.recordResend(channelLink, 0, 1);

        assertThat(guard.isResendInFlight(channelLink, 0, 1)).isTrue();
        assertThat(guard.isResendInFlight(links.getLinkToNode(2, 0), 0, 1)).isFalse();
        assertThat(guard.isResendInFlight(channelLink, 0, 2)).isFalse();
    }

    private void sendMessage() {
        link.beginMessage(MessageType.CHANNEL_ROWS, 0);
        context.sendFrames();
    }

    private void runTick() {
        nowNanos += PING_INTERVAL_NANOS;
        context.readClock();
        link.onTick();
        guard.removeFinishedResends();
        context.sendFrames();
    }
}
