package io.sagaledger.server.adapter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.sagaledger.consensus.ConsensusClock;
import io.sagaledger.consensus.ConsensusConfig;
import io.sagaledger.consensus.ConsensusListener;
import io.sagaledger.consensus.ConsensusNode;
import io.sagaledger.consensus.ConsensusPorts;
import io.sagaledger.consensus.DiskState;
import io.sagaledger.consensus.GroupStatus;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.consensus.WalWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two nodes that share no group. */
class LogLeadReporterTest {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final long HOUR_MILLIS = 3_600_000;

    private long elapsedMillis;
    private final List<TestNode> nodes = List.of(new TestNode(0), new TestNode(1));

    @Test
    void sharesALeadWithoutSlowingItsDecrease() {
        nodes.getFirst().consensus.observeLogTime(START_MILLIS + HOUR_MILLIS);

        runSeconds(100);

        assertThat(nodes)
                .allSatisfy(node -> assertThat(node.getLeadMillis()).isCloseTo(HOUR_MILLIS - 5_000, within(100L)));
    }

    @Test
    void sharesNoWrongWallClock() {
        nodes.getFirst().wallErrorMillis = HOUR_MILLIS;
        nodes.getFirst().consensus.startGroups(DiskState.INTACT, List.of());
        nodes.getFirst().consensus.observeLogTime(START_MILLIS);

        runSeconds(2);

        assertThat(nodes).map(TestNode::getLeadMillis).containsExactly(HOUR_MILLIS, 0L);
    }

    private void runSeconds(int secondCount) {
        for (int step = 0; step < 2 * secondCount; step++) {
            elapsedMillis += 500;
            for (TestNode node : nodes) {
                new LogLeadReporter(
                                node.id,
                                (peer, message) -> nodes.get(peer)
                                        .consensus
                                        .observeLogTime(
                                                message.getLogLeadReport().getLogTimeMillis()))
                        .reportLead(node.consensus, List.of(0, 1));
                node.consensus.flushOutput();
            }
        }
    }

    private final class TestNode implements ConsensusClock, ConsensusListener, WalWriter {
        final int id;
        final ConsensusNode consensus;
        long wallErrorMillis;
        private long offsetMillis;
        private long walPosition;

        TestNode(int id) {
            this.id = id;
            consensus = new ConsensusNode(
                    ConsensusConfig.createDefault(id, 1 + id),
                    new ConsensusPorts(this, (_, _) -> {}, (_, _) -> {}, this, this));
            consensus.startGroups(DiskState.INTACT, List.of());
        }

        long getLeadMillis() {
            return offsetMillis - START_MILLIS;
        }

        @Override
        public long getMonotonicNanos() {
            return elapsedMillis * 1_000_000;
        }

        @Override
        public long getWallMillis() {
            return START_MILLIS + elapsedMillis + wallErrorMillis;
        }

        @Override
        public void onClusterTime(long newOffsetMillis) {
            offsetMillis = newOffsetMillis;
        }

        @Override
        public long appendRecord(byte[] header, byte[] payload) {
            return ++walPosition;
        }

        @Override
        public void requestSync() {}

        @Override
        public void releaseBefore(long position) {}

        @Override
        public void onCommitted(int group, LogEntry entry) {}

        @Override
        public void onStatusChanged(int group, GroupStatus status) {}

        @Override
        public void onReadBarrier(int group, long token) {}

        @Override
        public void onSnapshotNeeded(int group, int sourceNode) {}
    }
}
