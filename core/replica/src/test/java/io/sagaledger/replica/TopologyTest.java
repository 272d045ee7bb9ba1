package io.sagaledger.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TopologyTest {
    private static final int SHARD_COUNT = 200;

    @Test
    void dividesTheShardsOfANodeEvenlyAmongItsWorkers() {
        for (int nodesPerSite = 1; nodesPerSite <= 10; nodesPerSite++) {
            for (int workerCount = 1; workerCount <= 8; workerCount++) {
                assertWorkersBalanced(Topology.createUniform(SHARD_COUNT, nodesPerSite, workerCount));
            }
        }
    }

    private static void assertWorkersBalanced(Topology topology) {
        int[] shardCounts = new int[topology.workerCount()];
        IntStream.range(0, SHARD_COUNT)
                .filter(shard -> topology.getNode(shard, 0) == topology.getNode(0, 0))
                .forEach(shard -> shardCounts[topology.getWorker(shard)]++);
        IntSummaryStatistics statistics = Arrays.stream(shardCounts).summaryStatistics();
        assertThat(statistics.getMax() - statistics.getMin())
                .as("nodesPerSite=%d shardCounts=%s", topology.initialNodesPerSite(), Arrays.toString(shardCounts))
                .isLessThanOrEqualTo(1);
    }
}
