package io.sagaledger.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.engine.message.Message;
import io.sagaledger.engine.message.MessageCodec;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.replica.machine.Principal;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingsVersionJumpTest {
    private static final int CONTROL_SHARD = TestCluster.SHARDING.getControlShard();

    @ParameterizedTest
    @CsvSource({"6,true,false", "6,false,true", "5,true,true"})
    void sendsTheWholeSettingsOnlyIfAShardMayDifferOrBelowLevel6(
            int level, boolean isConfirmed, boolean expectsSnapshot) {
        TestCluster cluster = TestCluster.createAtLevel(level);
        cluster.createParticipant("first", null);
        var _ = cluster.startRequest(Principal.OPERATOR, new PutParticipant("second", Patch.ofAbsent(), "secret"));
        if (isConfirmed) {
            cluster.deliverAllMessages();
        }
        cluster.advanceTime(60_000);
        cluster.startEpoch(cluster.getTimeMillis());

        cluster.applyEntry(
                CONTROL_SHARD, replica -> replica.machine.getChannelReconciler().applyCompletion());

        assertThat(cluster.getOwner(CONTROL_SHARD).outbox.stream()
                        .map(sent -> MessageCodec.readMessage(new ByteReader(sent.bytes())))
                        .anyMatch(Message.SettingsSnapshot.class::isInstance))
                .isEqualTo(expectsSnapshot);
        cluster.deliverAllMessages();
        Settings expected = cluster.getOwner(CONTROL_SHARD).machine.getSettings();
        assertThat(expected.version()).isGreaterThan(Settings.FIRST_RECOVERED_VERSION);
        for (int shard = 0; shard < TestCluster.SHARDING.shardCount(); shard++) {
            assertThat(cluster.getOwner(shard).machine.getSettings()).isEqualTo(expected);
        }
    }
}
