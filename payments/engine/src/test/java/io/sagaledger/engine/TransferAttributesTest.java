package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.model.operation.transfer.VoidHold;
import io.sagaledger.replica.machine.Principal;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TransferAttributesTest {
    private static final Metadata METADATA = Metadata.of(Map.of("end_to_end_id", "E2E-1", "purpose", "é".repeat(900)));

    private final TestCluster cluster = new TestCluster();
    private final Principal payerBank = cluster.createParticipant("payer", null);
    private final Principal payeeBank = cluster.createParticipant("payee", null);

    @BeforeEach
    void createAccounts() {
        cluster.createAccount(PAYER, "payer", 1_000);
        cluster.createAccount(PAYEE, "payee", 0);
    }

    @Test
    void keepsMetadataInFlightAndInTheHistory() {
        Response.Transfer hold = cluster.runSaga(createHold("key", METADATA, false));

        assertThat(hold.metadata()).isEqualTo(METADATA);
        assertThat(cluster.runSaga(new AcceptHold(hold.id(), 0)).metadata()).isEqualTo(METADATA);
    }

    @Test
    void comparesMetadataCurrencyAndVoidableOfARetry() {
        CreateTransfer request = createHold("key", METADATA, true);
        Response.Transfer rejected =
                cluster.runSaga(new RejectHold(cluster.runSaga(request).id(), "AC04"));

        assertThat(cluster.submitRequest(request)).isEqualTo(rejected);
        assertThat(cluster.submitRequest(request.withOptions("EUR", request.attributes())))
                .isEqualTo(rejected);
        for (CreateTransfer changed : List.of(
                createHold("key", Metadata.EMPTY, true),
                createHold("key", METADATA, false),
                request.withOptions("USD", request.attributes()))) {
            assertProblem(cluster.submitRequest(changed), ErrorCode.IDEMPOTENCY_KEY_REUSED);
        }
    }

    @Test
    void refusesAnotherCurrencyWithoutUsingTheKey() {
        CreateTransfer request = createRequest("key", PAYEE, 100, false);

        assertProblem(
                cluster.submitRequest(request.withOptions("USD", TransferAttributes.NONE)), ErrorCode.INVALID_REQUEST);
        cluster.assertBalances(PAYER, 1_000, 0);
        assertThat(cluster.runSaga(request.withOptions("EUR", TransferAttributes.NONE))
                        .state())
                .isEqualTo(TransferState.COMPLETED);
    }

    @Test
    void freesTheDetailsOfHoldsThatGainAReasonCode() {
        long tableBytes = 0;
        for (int index = 0; index < 20; index++) {
            TransferId id = cluster.runSaga(createRequest(new UUID(1, index).toString(), PAYEE, 100, true))
                    .id();

            assertThat(cluster.runSaga(new RejectHold(id, "A".repeat(35))).reasonCode())
                    .isEqualTo("A".repeat(35));
            assertThat(cluster.runSaga(new RejectHold(id, "AC06")).reasonCode()).isEqualTo("A".repeat(35));
            tableBytes = index == 0 ? cluster.getOwner(0).machine.estimateTableBytes() : tableBytes;
        }
        assertThat(cluster.getOwner(0).machine.estimateTableBytes()).isEqualTo(tableBytes);

        cluster.runSaga(createHold("large", METADATA, false));
        assertThat(cluster.getOwner(0).machine.estimateTableBytes()).isGreaterThan(tableBytes + 2_300);
    }

    @Test
    void comparesTheReasonCodeOfARetriedRefund() {
        Response.Transfer payment = cluster.runSaga(createRequest("key", PAYEE, 100, false));
        Response.Transfer refund = cluster.runSaga(cluster.createRefund("refund", payment, 10, "MD06"));

        assertThat(refund.reasonCode()).isEqualTo("MD06");
        assertThat(cluster.submitRequest(cluster.createRefund("refund", payment, 10, "MD06")))
                .isEqualTo(refund);
        assertProblem(
                cluster.submitRequest(cluster.createRefund("refund", payment, 10)), ErrorCode.IDEMPOTENCY_KEY_REUSED);
    }

    @Test
    void voidsOnlyAVoidableHoldOfTheCallersPayer() {
        TransferId voidable =
                cluster.runSaga(createHold("voidable", Metadata.EMPTY, true)).id();
        TransferId binding =
                cluster.runSaga(createHold("binding", Metadata.EMPTY, false)).id();
        Principal stranger = cluster.createParticipant("stranger", null);

        assertProblem(cluster.submitRequest(payerBank, new VoidHold(binding)), ErrorCode.INVALID_STATE);
        for (int attempt = 0; attempt < 2; attempt++) {
            assertProblem(cluster.submitRequest(payeeBank, new VoidHold(voidable)), ErrorCode.FORBIDDEN);
            assertProblem(cluster.submitRequest(stranger, new VoidHold(voidable)), ErrorCode.TRANSFER_NOT_FOUND);
            assertThat(cluster.submitRequest(payerBank, new VoidHold(voidable)))
                    .extracting("reason")
                    .isEqualTo(Reason.VOIDED);
        }
        assertThat(cluster.runSaga(new AcceptHold(voidable, 0)).reason()).isEqualTo(Reason.VOIDED);
        cluster.assertBalances(PAYER, 900, 100);
        cluster.assertBalances(PAYEE, 0, 0);
    }

    @Test
    void completesAHoldWhoseVoidFollowsItsAccept() {
        TransferId id = cluster.runSaga(createHold("key", Metadata.EMPTY, true)).id();
        cluster.submitRequest(payeeBank, new AcceptHold(id, 60));

        assertThat(cluster.awaitResponse(payerBank, new VoidHold(id)))
                .extracting("state")
                .isEqualTo(TransferState.COMPLETED);
        cluster.assertBalances(PAYER, 940, 0);
        cluster.assertBalances(PAYEE, 60, 0);
    }

    @Test
    void voidsAHoldWhosePayeeIsNotYetConfirmed() {
        TransferId id = ((Response.Transfer) cluster.submitRequest(createHold("key", Metadata.EMPTY, true))).id();

        assertThat(cluster.runSaga(new VoidHold(id)).reason()).isEqualTo(Reason.VOIDED);
        cluster.assertBalances(PAYER, 1_000, 0);
        assertThat(cluster.auditTotals()).isEqualTo(1_000);
    }

    private static CreateTransfer createHold(String key, Metadata metadata, boolean voidable) {
        return createRequest(key, PAYEE, 100, true).withOptions(null, TransferAttributes.of(metadata, voidable));
    }
}
