package io.sagaledger.engine;

import static io.sagaledger.engine.SettingsReplacementTest.createProxy;
import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.engine.runtime.ApprovalBatch;
import io.sagaledger.engine.runtime.ApprovalSender;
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
import io.sagaledger.replica.EndpointBatch;
import java.lang.reflect.InvocationHandler;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    @Test
    void findsEachNoticeAndItsQueueByTheValuesThatANewOwnerVisits() {
        completePayment();
        PaymentMachine machine = cluster.getOwner(0).machine;
        List<ApprovalTask> found = new ArrayList<>();

        machine.forEachNotice((participantId, endpointIndex, noticeId) -> {
            found.add(machine.findNotice(noticeId));
            assertThat(found.getLast())
                    .returns(participantId, ApprovalTask::participantId)
                    .returns(endpointIndex, ApprovalTask::getEndpointIndex)
                    .returns(noticeId, ApprovalTask::getNoticeId);
        });

        assertThat(found).hasSize(2).containsExactlyInAnyOrderElementsOf(listNotices());
    }

    @ParameterizedTest
    @CsvSource({"true,false,sent PAYER", "false,true,sent PAYEE", "false,false,onFailure"})
    void keepsTheOutcomeForASenderThatHasLeftIso20022(boolean pulls, boolean hasCreditUrl, String expectedEvent) {
        completePayment();
        cluster.changeSettings(new PutParticipant(
                        "sender",
                        Patch.ofAbsent(),
                        Patch.ofAbsent(),
                        "secret",
                        hasCreditUrl ? Patch.of("https://bank.example/credits") : Patch.ofAbsent())
                .withDelivery(new Delivery.Change(pulls, null, hasCreditUrl, null, false, Patch.ofAbsent())));
        List<String> events = new ArrayList<>();
        EndpointBatch batch = createProxy(EndpointBatch.class, (_, method, _) -> switch (method.getName()) {
            case "getCall" -> listNotices().getLast();
            case "getSettings" -> cluster.getOwner(0).machine.getSettings();
            default -> events.add(method.getName());
        });
        ApprovalSender sender = createProxy(
                ApprovalSender.class,
                (proxy, method, arguments) -> method.isDefault()
                        ? InvocationHandler.invokeDefault(proxy, method, arguments)
                        : events.add("sent " + ((ApprovalBatch) arguments[0]).role()));

        sender.sendBatch(batch, 0);

        assertThat(listNotices().getLast().role()).isEqualTo(ApprovalRole.PAYER);
        assertThat(events).containsExactly(expectedEvent);
    }

    private void completePayment() {
        cluster.runSaga(
                new SubmitVerdict(sendPayment(true).id(), ApprovalRole.PAYEE, true, SubmitVerdict.CURRENT_EPOCH, null));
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
