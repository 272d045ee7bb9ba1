package io.sagaledger.replica.cut;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.LogPosition;
import io.sagaledger.replica.Stubs;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.channel.ChannelState;
import io.sagaledger.replica.log.ShardState;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.result.ReadBarrierQueue;
import io.sagaledger.replica.routing.ReplyDispatcher;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.ReplicaView;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupSourceTest {
    private static final long CUT_NUMBER = 5;

    private final HostContext context = new HostContext(
            Stubs.CONFIG, Topology.createUniform(1, 1, 1), Stubs.PROTOCOL, Stubs.createEnvironment(() -> 0));
    private final ShardState state =
            new ShardState(LogPosition.INITIAL, new ChannelState(2), Stubs.createMachine(() -> 0));
    private final BackupSource source = new BackupSource(
            context,
            Stubs.createStub(ReplicaView.class, (method, _) -> method.equals("getShard") ? 0 : null),
            () -> state,
            Stubs.createStore(_ -> {}),
            new ReadBarrierQueue(context, 0, state::getMachine, new ReplyDispatcher(Stubs.PROTOCOL)),
            null,
            () -> false);
    private final List<String> replies = new ArrayList<>();

    @Test
    void refusesABackupWhileChannelsAreSuspended() {
        state.getChannels().startGeneration(0, 50_000, 0, FeatureLevel.LATEST);

        registerBackup();

        assertThat(replies).singleElement().asString().contains("is reconciling");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void capturesOnlyACutWithoutSuspendedChannels(boolean suspended) {
        registerBackup();
        if (suspended) {
            state.getChannels().startGeneration(0, 50_000, 0, FeatureLevel.LATEST);
        }

        source.onCut(CUT_NUMBER);

        assertThat(replies).containsExactly("registered");
        assertThat(source.renewRegistration(CUT_NUMBER)).isEqualTo(!suspended);
    }

    private void registerBackup() {
        source.addRegistration(CUT_NUMBER, () -> replies.add("registered"), refusal -> replies.add(refusal.detail()));
    }
}
