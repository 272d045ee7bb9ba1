package io.sagaledger.replica.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.LogEntry;
import io.sagaledger.replica.HostEnvironment;
import io.sagaledger.replica.ShardStore;
import io.sagaledger.replica.Stubs;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.replica.machine.ShardCapacity;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three replicas of one worker are due for a checkpoint at once, as after a long pause of the process. */
class CheckpointerTest {
    private static final List<Integer> SHARDS_BY_LOG_AGE = List.of(1, 2, 0);

    private final Map<Integer, Runnable> pendingCheckpoints = new HashMap<>();
    private ShardHost host;
    private long nowNanos;

    @BeforeEach
    void applyOneEntryPerShard() {
        host = new ShardHost(
                Stubs.CONFIG, Topology.createUniform(3, 1, 1), Stubs.PROTOCOL, Stubs.createEnvironment(() -> nowNanos));
        for (int shard = 0; shard < SHARDS_BY_LOG_AGE.size(); shard++) {
            host.addReplica(shard, createStore(shard));
        }
        for (int shard : SHARDS_BY_LOG_AGE) {
            applyEntry(shard, 1);
            advanceTime(Duration.ofSeconds(1));
        }
        advanceTime(Duration.ofMinutes(5));
    }

    @Test
    void writesOneCheckpointAtATimeInOrderOfLogAge() {
        for (int shard : SHARDS_BY_LOG_AGE) {
            applyEntry(shard, 2);
            advanceTime(Duration.ofMinutes(5));
            assertThat(pendingCheckpoints).containsOnlyKeys(shard);

            pendingCheckpoints.remove(shard).run();
            advanceTime(Duration.ofSeconds(1));
        }
    }

    @Test
    void continuesWhenTheWritingReplicaIsRemoved() {
        host.removeReplica(1);
        advanceTime(Duration.ofSeconds(1));

        assertThat(pendingCheckpoints).containsOnlyKeys(1, 2);
    }

    @Test
    void skipsReplicaThatInstallsSnapshot() {
        host.onSnapshotNeeded(2, 1);
        pendingCheckpoints.remove(1).run();
        advanceTime(Duration.ofSeconds(1));

        assertThat(pendingCheckpoints).containsOnlyKeys(0);
    }

    @Test
    void checkpointsIdleShardWhoseEntryRetainsMoreWalThanTheDiskAllows() {
        pendingCheckpoints.clear();
        HostEnvironment environment = Stubs.createEnvironment(() -> nowNanos);
        host = new ShardHost(Stubs.CONFIG, Topology.createUniform(3, 1, 1), Stubs.PROTOCOL, environment);
        host.addReplica(0, createStore(0));
        applyEntry(0, 1);
        advanceTime(Duration.ofSeconds(1));
        assertThat(pendingCheckpoints).isEmpty();

        environment.getCapacity().addAppliedLogBytes(ShardCapacity.UNLIMITED_BYTES);
        advanceTime(Duration.ofSeconds(1));

        assertThat(pendingCheckpoints).containsOnlyKeys(0);
    }

    private void applyEntry(int shard, long index) {
        host.onCommitted(shard, new LogEntry(1, index, 0, 1, new byte[0]));
    }

    private void advanceTime(Duration duration) {
        nowNanos += duration.toNanos();
        host.flushOutput();
    }

    private ShardStore createStore(int shard) {
        return Stubs.createStore(onDurable -> pendingCheckpoints.put(shard, onDurable));
    }
}
