package io.sagaledger.engine;

import static io.sagaledger.engine.TestReplica.encodeChunks;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.engine.context.SagaConfig;
import io.sagaledger.engine.message.Message;
import io.sagaledger.engine.message.MessageCodec;
import io.sagaledger.engine.runtime.CreditsInTransit;
import io.sagaledger.engine.runtime.PaymentProtocol;
import io.sagaledger.engine.runtime.RestoredState;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Response;
import io.sagaledger.model.Retention;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.settings.PutProperty;
import io.sagaledger.model.operation.settings.PutRetention;
import io.sagaledger.replica.FeatureLevelConfig;
import io.sagaledger.replica.channel.ChannelState;
import io.sagaledger.replica.channel.MessageQueue;
import io.sagaledger.replica.log.RuntimeState;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.MachineConfig;
import io.sagaledger.replica.machine.Principal;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DetachedStateTest {
    private static final SagaConfig CONFIG = new SagaConfig(0, TestCluster.SHARDING, 0);

    private final TestCluster cluster = new TestCluster();
    private final TestReplica replica = cluster.getOwner(0);

    @Test
    void discardsAppliedAndUndeliveredPropertiesButKeepsLaterOnes() {
        cluster.createParticipant("bank", null);
        long version =
                cluster.changeSettings(new PutProperty("applied", null, "1")).version();
        DetachedState state = new DetachedState(CONFIG, encodeChunks(replica.machine.takeSnapshot())::remove);
        state.discardProperties(version + 1);
        PaymentMachine machine = (PaymentMachine) PaymentProtocol.INSTANCE.restoreMachine(
                new MachineConfig(0, TestCluster.SHARDING, 0),
                replica.history,
                _ -> {},
                encodeChunks(state.takeSnapshot())::remove);

        for (String name : List.of("undelivered", "later")) {
            assertThat(machine.getSettings().properties()).isEmpty();
            ByteWriter message = new ByteWriter();
            MessageCodec.writeMessage(new Message.SettingsChange(new PutProperty(name, null, "1")), message);
            machine.applyMessage(
                    TestCluster.SHARDING.getControlShard(),
                    MessageCodec.readMessage(new ByteReader(message.toByteArray())));
        }
        assertThat(machine.getSettings().properties()).containsOnlyKeys("later");
        assertThat(machine.getSettings().participants()).containsOnlyKeys("bank");
    }

    @Test
    void keepsTheRestoredRetentionAfterAnUndeliveredChange() {
        int controlShard = TestCluster.SHARDING.getControlShard();
        TestReplica control = cluster.getOwner(controlShard);
        var _ = cluster.startRequest(
                Principal.OPERATOR,
                new PutRetention(0, 0, Patch.ofAbsent(), Patch.of("file:///source"), Retention.DEFAULT));
        ChannelState channels = copyOutbox(control);
        assertThat(channels.getOutboxes().getLastSequence(0)).isOne();
        Retention retention = Retention.DEFAULT.withArchiveUrl("file:///restored");

        var state = new RestoredState(
                new SagaConfig(controlShard, TestCluster.SHARDING, 0),
                encodeChunks(new RuntimeState(FeatureLevel.LATEST, channels)
                        .takeSnapshot(control.machine.takeSnapshot()))::remove);
        state.replaceRetention(retention);
        MessageQueue outbox = RuntimeState.restore(
                        controlShard, FeatureLevelConfig.DEFAULT, encodeChunks(state.takeSnapshot())::remove)
                .getChannels()
                .getOutboxes()
                .loadQueue(0);
        for (long sequence = 1; sequence <= outbox.getLastSequence(); sequence++) {
            ByteReader message = outbox.get(sequence);
            var _ = ChannelState.Header.readFrom(message);
            replica.machine.applyMessage(controlShard, MessageCodec.readMessage(message));
        }

        assertThat(replica.machine.getSettings().retention()).isEqualTo(retention);
        assertThat(replica.machine.getSettings()).isEqualTo(state.getMachine().getSettings());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void findsTheTransfersWhosePayeesWereCreatedOrReopenedAfterTheCut(boolean reopens) {
        long newPayee = TestCluster.findAccountId(1, TestCluster.PAYEE + 1);
        cluster.setAttestsPayees(true);
        cluster.createAccount(TestCluster.PAYER, null, 100);
        cluster.createAccount(TestCluster.PAYEE, null, 0);
        if (reopens) {
            cluster.createAccount(newPayee, null, 0);
            cluster.submitRequest(new UpdateAccount(newPayee, AccountStatus.CLOSED, null));
        }
        var payeeState = new DetachedState(
                new SagaConfig(1, TestCluster.SHARDING, 0),
                encodeChunks(cluster.getOwner(1).machine.takeSnapshot())::remove);
        cluster.submitRequest(
                reopens
                        ? new UpdateAccount(newPayee, AccountStatus.OPEN, null)
                        : new CreateAccount(newPayee, "EUR", null, 0, Limits.NONE));
        cluster.submitRequest(TestCluster.createRequest("old", TestCluster.PAYEE, 1, false));
        var unpaid = (Response.Transfer) cluster.submitRequest(TestCluster.createRequest("new", newPayee, 1, false));

        var credits = new CreditsInTransit(TestCluster.SHARDING);
        for (int shard = 0; shard < TestCluster.SHARDING.shardCount(); shard++) {
            TestReplica owner = cluster.getOwner(shard);
            credits.addShard(
                    shard,
                    encodeChunks(new RuntimeState(FeatureLevel.LATEST, copyOutbox(owner))
                            .takeSnapshot(owner.machine.takeSnapshot()))::remove);
        }

        assertThat(credits.listTransfersWithoutPayee(1, () -> payeeState)).containsExactly(unpaid.id());
    }

    private static ChannelState copyOutbox(TestReplica source) {
        var channels = new ChannelState(TestCluster.SHARDING.getGroupCount());
        for (TestReplica.SentMessage message : source.outbox) {
            ByteWriter payload = new ByteWriter();
            payload.writeRaw(message.bytes(), 0, message.bytes().length);
            channels.appendMessage(message.destination(), payload);
        }
        return channels;
    }

    @Test
    void decodesOrRejectsEveryMutatedSnapshot() {
        cluster.createParticipant("bank", "https://bank.example/approvals");
        cluster.createAccount(TestCluster.PAYER, "bank", 1L << 40);
        for (int index = 0; index < 4; index++) {
            cluster.runSaga(TestCluster.createRequest("key" + index, TestCluster.PAYEE, 10, true));
            cluster.advanceTime(TestCluster.TIMEOUT_MILLIS / 3);
            cluster.expireSagas();
        }
        byte[] original = encodeChunks(replica.machine.takeSnapshot()).remove().getArray();
        Random random = new Random(1);
        int rejectedCount = 0;
        for (int iteration = 0; iteration < 20_000; iteration++) {
            byte[] mutated = original.clone();
            int start = random.nextInt(mutated.length);
            Arrays.fill(
                    mutated, start, Math.min(mutated.length, start + random.nextInt(1, 6)), (byte) random.nextInt());
            ByteReader chunk = new ByteReader(mutated);
            try {
                var _ = new DetachedState(CONFIG, () -> chunk);
            } catch (MalformedDataException _) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isPositive();
    }
}
