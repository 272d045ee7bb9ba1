package io.sagaledger.replica.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.replica.Stubs;
import io.sagaledger.replica.Topology;
import org.junit.jupiter.api.Test;

class PeerLinkDelayTest {
    private static final long PING_INTERVAL_NANOS = 100_000_000;

    private long nowNanos;
    private int pingCount;
    private final HostContext context = new HostContext(
            Stubs.CONFIG,
            Topology.createUniform(5, 1, 1),
            Stubs.PROTOCOL,
            Stubs.createEnvironment(() -> nowNanos, _ -> {}, _ -> {}));
    private final PeerLink link = context.getLinkToReplica(1, 0);

    @Test
    void isNotTimelyWhileOnlyOldPingsAreAnswered() {
        while (pingCount < 200) {
            sendPing();
            link.onPong(0, pingCount / 4, WorkerCondition.HEALTHY);
        }
        assertThat(link.isResponsive()).isTrue();
        assertThat(link.isTimely()).isFalse();

        link.onPong(0, pingCount, WorkerCondition.HEALTHY);
        sendPing();
        link.onPong(0, pingCount, WorkerCondition.HEALTHY);

        assertThat(link.isTimely()).isTrue();
    }

    @Test
    void isTimelyAtTheFirstResponseAfterAnOutage() {
        while (pingCount < 200) {
            sendPing();
        }
        assertThat(link.isTimely()).isFalse();

        link.onPong(0, pingCount, WorkerCondition.HEALTHY);

        assertThat(link.isTimely()).isTrue();
    }

    @Test
    void isBackloggedFromOneSecondWithoutAResponseUntilTheResponse() {
        while (pingCount < 10) {
            sendPing();
        }
        assertThat(link.isBacklogged()).isFalse();

        sendPing();
        assertThat(link.isBacklogged()).isTrue();

        link.onPong(0, pingCount, WorkerCondition.HEALTHY);
        assertThat(link.isBacklogged()).isFalse();
    }

    private void sendPing() {
        nowNanos += PING_INTERVAL_NANOS;
        context.readClock();
        link.pingIfDue();
        link.sendFrame();
        pingCount++;
    }
}
