package io.sagaledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConsensusLinkTest implements ConsensusClock {
    private long nowNanos;
    private final NodeTime time = new NodeTime(this);
    private final ConsensusLink sender = new ConsensusLink(time);
    private final ConsensusLink receiver = new ConsensusLink(time);
    private final ArrayDeque<Frame> queuedFrames = new ArrayDeque<>();

    @Test
    void failsWhileFramesTrailHeartbeatsByEightSeconds() {
        runAtHalfCapacity(14);
        assertThat(receiver.isReceiving()).isTrue();

        runAtHalfCapacity(4);
        assertThat(receiver.isReceiving()).isFalse();

        queuedFrames.clear();
        runAtHalfCapacity(1);
        assertThat(receiver.isReceiving()).isTrue();
    }

    /** Delivers every heartbeat at once and every second data frame, so the backlog grows by half a second per second. */
    private void runAtHalfCapacity(int secondCount) {
        for (int step = 0; step < 20 * secondCount; step++) {
            nowNanos += Timeouts.HEARTBEAT_NANOS;
            time.readClock();
            Heartbeat heartbeat = sender.getMonitor().createHeartbeat(NetworkQuality.UNKNOWN, 0, false);
            deliverFrame(sender.createFrame(1, 1, heartbeat, null, List.of()));
            queuedFrames.add(sender.createFrame(1, 1, null, null, List.of()));
            if (step % 2 == 0) {
                deliverFrame(queuedFrames.remove());
            }
        }
    }

    private void deliverFrame(Frame frame) {
        if (receiver.recordArrival(frame)) {
            receiver.recordFrame(frame, 2);
        }
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    @Override
    public long getWallMillis() {
        return 0;
    }
}
