package io.sagaledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Replication with the default byte bounds. */
class ReplicationTest {
    private static final int MEBIBYTE = 1 << 20;

    private static TestCluster startCluster(int payloadBytes) {
        var cluster = new TestCluster(1, 1);
        cluster.usesDefaultConfig = true;
        cluster.payloadBytes = payloadBytes;
        cluster.getMemberNodes(0).forEach(TestNode::startProcess);
        cluster.commitEntries(0, 1);
        cluster.runFor(500);
        return cluster;
    }

    @Test
    void pipelinesOneWindowInBoundedFrames() {
        TestCluster cluster = startCluster(MEBIBYTE);
        cluster.sentBytes = 0;

        IntStream.range(0, 12).forEach(_ -> cluster.getNode(0).proposeEntry(0));
        cluster.runFor(10);

        assertThat(cluster.sentBytes / MEBIBYTE).isEqualTo(4 * 8);
        cluster.commitEntries(0, 12);
        assertThat(cluster.maxFrameBytes).isLessThan(4 * MEBIBYTE);
    }

    @Test
    void pacesCatchUpAndReportsLag() {
        TestCluster cluster = startCluster(100_000);
        TestNode follower = cluster.getNode(1);
        follower.crashProcess();
        cluster.startLoad(10, 3_000);
        cluster.runFor(3_500);

        follower.startProcess();
        cluster.runUntil(() -> follower.delivered.get(0).index() > 2);
        cluster.sentBytes = 0;
        cluster.runFor(200);

        assertThat(cluster.sentBytes).isBetween(2_250_000L, 2_500_000L);
        assertThat(follower.statuses.get(0).health()).isEqualTo(Health.LAGGING);
        cluster.runUntil(cluster::isConverged);
    }

    @Test
    void catchesUpWhileNewEntriesExceedTheCatchUpRate() {
        TestCluster cluster = startCluster(150_000);
        TestNode follower = cluster.getNode(1);
        follower.crashProcess();
        cluster.startLoad(10, 5_000);
        cluster.runFor(1_000);

        follower.startProcess();
        cluster.runFor(3_000);

        assertThat(cluster.getNode(0).delivered.get(0).index()
                        - follower.delivered.get(0).index())
                .isLessThan(20);
    }
}
