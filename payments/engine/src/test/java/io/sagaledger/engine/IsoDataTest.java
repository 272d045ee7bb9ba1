package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Delivery;
import io.sagaledger.model.IsoData;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IsoDataTest {
    private static final byte[] DETAILS = "Anna Schmidt".getBytes(StandardCharsets.UTF_8);

    private final TestCluster cluster = new TestCluster();

    @BeforeEach
    void createBanks() {
        for (String name : List.of("sender", "receiver")) {
            cluster.changeSettings(new PutParticipant(name, Patch.ofAbsent(), "secret")
                    .withDelivery(new Delivery.Change(null, null, true, null, true, Patch.ofAbsent())));
        }
        cluster.createAccount(PAYER, "sender", 1_000);
        cluster.createAccount(PAYEE, "receiver", 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsTheDetailsOnlyUntilThePaymentEnds(boolean approved) {
        Response.Transfer waiting = sendPayment(true);
        cluster.changeOwners();
        assertThat(getIso(cluster.getOwner(0).tasks.getLast()).paymentDetails()).isEqualTo(DETAILS);

        cluster.runSaga(
                new SubmitVerdict(waiting.id(), ApprovalRole.PAYEE, approved, SubmitVerdict.CURRENT_EPOCH, null));

        IsoData retained = createIso(true).withoutPaymentDetails();
        Response.Transfer stored = cluster.runSaga(new GetTransfer(waiting.id(), true));
        assertThat(stored.state()).isEqualTo(approved ? TransferState.COMPLETED : TransferState.COMPENSATED);
        assertThat(stored.attributes().iso()).isEqualTo(retained);
        assertThat(listNotices()).extracting(ApprovalTask::role).containsExactlyInAnyOrder(ApprovalRole.values());
        assertThat(listNotices()).extracting(IsoDataTest::getIso).containsOnly(retained);
    }

    @Test
    void sendsNoNoticeToAPayerThatWaitsForTheOutcome() {
        Response.Transfer waiting = sendPayment(false);

        cluster.runSaga(new SubmitVerdict(waiting.id(), ApprovalRole.PAYEE, true, SubmitVerdict.CURRENT_EPOCH, null));

        assertThat(listNotices()).extracting(ApprovalTask::role).containsExactly(ApprovalRole.PAYEE);
    }

    private Response.Transfer sendPayment(boolean notifiesPayer) {
        return cluster.runSaga(createRequest("key", PAYEE, 100, false)
                .withOptions(null, TransferAttributes.NONE.withIso(createIso(notifiesPayer))));
    }

    private static IsoData createIso(boolean notifiesPayer) {
        return new IsoData("M1", 8, "I1", new UUID(1, 2), null, null, null, notifiesPayer, DETAILS);
    }

    private List<ApprovalTask> listNotices() {
        return cluster.getOwner(0).tasks.stream().filter(ApprovalTask::isNotice).toList();
    }

    private static IsoData getIso(ApprovalTask task) {
        return task.description().details().attributes().iso();
    }
}
