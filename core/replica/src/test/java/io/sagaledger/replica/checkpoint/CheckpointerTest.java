package io.sagaledger.replica.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.LogEntry;
import io.sagaledger.consensus.LogPosition;
import io.sagaledger.replica.HostEnvironment;
import io.sagaledger.replica.ShardStore;
import io.sagaledger.replica.Stubs;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.channel.ChannelState;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.replica.log.ShardState;
import io.sagaledger.replica.machine.ReplicatedStateMachine;
import io.sagaledger.replica.machine.ShardCapacity;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.ReplicaView;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    /** The store was opened with a checkpoint, as after a restart. Each replica adds up to half to the expected log. */
    @ParameterizedTest
    @CsvSource({"8, 48", "300, 64"})
    void waitsForSeveralTimesAsMuchLogAsTheLastCheckpointHadUpToALimit(long checkpointMebibytes, int logMebibytes) {
        ReplicatedStateMachine machine = Stubs.createMachine(() -> 0);
        AtomicInteger checkpointCount = new AtomicInteger();
        ShardStore store = Stubs.createStub(ShardStore.class, (method, _) -> switch (method) {
            case "writeCheckpoint" -> checkpointCount.incrementAndGet();
            case "getCheckpointBytes" -> checkpointMebibytes << 20;
            default -> false;
        });
        ShardState state = new ShardState(LogPosition.INITIAL, new ChannelState(1), machine);
        var checkpointer = new Checkpointer(
                new HostContext(
                        Stubs.CONFIG,
                        Topology.createUniform(3, 1, 1),
                        Stubs.PROTOCOL,
                        Stubs.createEnvironment(() -> 0)),
                Stubs.createStub(ReplicaView.class, (method, _) -> method.equals("getShard") ? 0 : false),
                () -> state,
                store);
        LogEntry entry = new LogEntry(1, 1, 0, 1, new byte[1 << 20]);
        int entryCount = 0;
        while (checkpointCount.get() == 0) {
            entryCount++;
            checkpointer.onEntryApplied(entry);
            Checkpointer.writeNextCheckpoint(List.of(checkpointer));
        }
        assertThat(entryCount).isBetween(logMebibytes, logMebibytes * 3 / 2 + 1);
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
