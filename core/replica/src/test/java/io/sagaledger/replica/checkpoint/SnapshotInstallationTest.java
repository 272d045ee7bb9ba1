package io.sagaledger.replica.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.LogEntry;
import io.sagaledger.replica.ShardStatus;
import io.sagaledger.replica.ShardStore;
import io.sagaledger.replica.Stubs;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.replica.machine.MachineProtocol;
import io.sagaledger.replica.machine.ReplicatedStateMachine;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SnapshotInstallationTest {
    private long nowNanos;

    @Test
    void freesReplacedMachineAndKeepsReportingItsStatus() {
        List<WeakReference<ReplicatedStateMachine>> machines = new ArrayList<>();
        MachineProtocol protocol = Stubs.createStub(MachineProtocol.class, (method, _) -> switch (method) {
            case "createMachine" -> {
                ReplicatedStateMachine machine = Stubs.createMachine(() -> 0);
                machine.activateFeatureLevel(3);
                machines.add(new WeakReference<>(machine));
                yield machine;
            }
            case "getRequestFormat" -> Stubs.PROTOCOL.getRequestFormat();
            case "getMessageFormat" -> Stubs.PROTOCOL.getMessageFormat();
            default -> null;
        });
        List<ShardStore.Restorer<?>> restorers = new ArrayList<>();
        ShardStore store = Stubs.createStub(ShardStore.class, (method, arguments) -> switch (method) {
            case "installSnapshot" -> restorers.add((ShardStore.Restorer<?>) arguments[2]);
            case "isCheckpointDamaged", "isBacklogged" -> false;
            case "getNextOffset" -> 1L;
            case "getCheckpointBytes" -> 0L;
            case "getArchiveAccess" -> Stubs.createStore(_ -> {}).getArchiveAccess();
            default -> null;
        });
        var host = new ShardHost(
                Stubs.CONFIG, Topology.createUniform(1, 1, 1), protocol, Stubs.createEnvironment(() -> nowNanos));
        host.addReplica(0, store);
        host.onCommitted(0, new LogEntry(1, 1, 0, 1, new byte[0]));
        host.onSnapshotNeeded(0, 1);
        host.flushOutput();

        restorers.getFirst().releaseState();
        nowNanos += 60_000_000_000L;
        host.flushOutput();
        System.gc();

        assertThat(machines).singleElement().matches(machine -> machine.refersTo(null), "is collected");
        ShardStatus status = host.getReplicaStatuses().getFirst();
        assertThat(status.featureLevel()).isEqualTo(3);
        assertThat(status.serving()).isFalse();
    }
}
