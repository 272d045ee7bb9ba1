package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.SagaStatistics;
import io.sagaledger.replica.HostConfig;
import io.sagaledger.replica.ShardStatus;
import io.sagaledger.simulator.cluster.ClusterConfig;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.runtime.TaskGroup;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A total power loss of hosts that have little CPU time for the replay of their logs. One site stays down. */
class SlowReplayScenarioTest {
    private static final int SHARD_COUNT = 5;

    /** The pause of a worker between two batches. */
    private static final long BATCH_NANOS = 100 * MILLISECOND;

    @Test
    void finishesInterruptedSagasAfterAShortReplay() {
        assertThat(measureResumptionNanos(4096)).isLessThan(30 * SECOND);
    }

    @Test
    void finishesInterruptedSagasWithTheDefaultCheckpointInterval() {
        assertThat(measureResumptionNanos(HostConfig.DEFAULT_CHECKPOINT_LOG_BYTES))
                .isLessThan(30 * SECOND);
    }

    /** Returns the time from the restart until no saga is in flight. A small {@code unappliedBytes} makes a replay apply one entry per batch. */
    private static long measureResumptionNanos(long checkpointLogBytes) {
        var capacities = new ClusterConfig.Capacities(
                checkpointLogBytes, 4096, 4096, 1 << 20, 10_000, HostConfig.DEFAULT_MIN_WRITE_WINDOW);
        var scenario = new Scenario(1, new ClusterConfig(1, SHARD_COUNT, 1, ClusterConfig.Delays.WAN, capacities));
        var load = new FixedRateLoad(scenario, "s3n1");
        scenario.runFor(12 * SECOND);
        load.stopSubmitting();
        long oldEpoch =
                streamStatuses(scenario).mapToLong(ShardStatus::epoch).max().orElseThrow();

        scenario.cluster.getNodes().forEach(SimulatedNode::losePower);
        List<SimulatedNode> restarted = scenario.getNodes("s1n1", "s3n1", "s4n1", "s5n1");
        restarted.forEach(SimulatedNode::startProcess);
        long startNanos = scenario.cluster.getScheduler().getNowNanos();
        scenario.runUntil(() -> restarted.stream().allMatch(node -> node.findProcess() != null), SECOND);
        List<TaskGroup> workers = restarted.stream()
                .map(node -> node.findProcess().getThreads().getLast())
                .toList();
        long elapsedNanos = 0;
        while (!streamStatuses(scenario)
                .allMatch(status ->
                        status.epoch() > oldEpoch && SagaStatistics.of(status).inFlight() == 0)) {
            assertThat(elapsedNanos).isLessThan(120 * SECOND);
            workers.forEach(TaskGroup::suspendTasks);
            scenario.runFor(BATCH_NANOS);
            workers.forEach(TaskGroup::resumeTasks);
            scenario.runFor(MILLISECOND / 2);
            elapsedNanos = scenario.cluster.getScheduler().getNowNanos() - startNanos;
        }
        return elapsedNanos;
    }

    private static Stream<ShardStatus> streamStatuses(Scenario scenario) {
        return IntStream.range(0, SHARD_COUNT).mapToObj(shard -> scenario.getStatus("s3n1", shard));
    }
}
