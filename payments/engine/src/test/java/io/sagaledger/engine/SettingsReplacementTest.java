package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.message.Message;
import io.sagaledger.engine.message.MessageCodec;
import io.sagaledger.engine.runtime.ApprovalSender;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Quotas;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.replica.EndpointBatch;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** After a forced recovery, the control shard can send settings that lack a participant of the receiving shard. */
class SettingsReplacementTest {
    private final TestCluster cluster = new TestCluster();

    @BeforeEach
    void createAccounts() {
        cluster.createParticipant("bank", "https://bank.example/approvals");
        cluster.createAccount(PAYER, "bank", 100);
        cluster.createAccount(PAYEE, null, 0);
    }

    @Test
    void discardsTheQuotasOfALostParticipantLikeARestoredReplica() {
        cluster.changeSettings(new PutParticipant("bank", Patch.ofAbsent(), Patch.of(new Quotas(5, 5)), "secret"));

        replaceSettings();

        assertThat(cluster.runSaga(createRequest("key", PAYEE, 1, false)).state())
                .isEqualTo(TransferState.COMPLETED);
    }

    @Test
    void leavesTheApprovalOfALostParticipantUnanswered() {
        cluster.submitRequest(createRequest("key", PAYEE, 1, false));
        replaceSettings();
        PaymentMachine machine = cluster.getOwner(0).machine;
        List<EndpointBatch.Outcome> outcomes = new ArrayList<>();
        EndpointBatch batch = createProxy(EndpointBatch.class, (_, method, arguments) -> switch (method.getName()) {
            case "getCall" -> machine.listEndpointCalls().getFirst();
            case "getEpoch" -> cluster.getEpoch();
            case "getSettings" -> machine.getSettings();
            case "onResponse" -> outcomes.add((EndpointBatch.Outcome) ((IntFunction<?>) arguments[0]).apply(0));
            default -> throw new UnsupportedOperationException(method.getName());
        });

        createProxy(ApprovalSender.class, InvocationHandler::invokeDefault).sendBatch(batch, 0);

        assertThat(outcomes).containsExactly(EndpointBatch.Outcome.UNANSWERED);
    }

    private void replaceSettings() {
        ByteWriter message = new ByteWriter();
        MessageCodec.writeMessage(new Message.SettingsSnapshot(Settings.EMPTY.withVersion(10)), message);
        int controlShard = TestCluster.SHARDING.getControlShard();
        cluster.applyEntry(
                0,
                replica -> replica.machine.applyMessage(
                        controlShard, MessageCodec.readMessage(new ByteReader(message.toByteArray()))));
    }

    /** Returns an environment whose abstract methods throw. */
    static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
