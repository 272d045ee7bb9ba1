package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.TIMEOUT_MILLIS;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.engine.table.OutcomeNotices;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.ResponseCodec;
import io.sagaledger.model.SagaStatistics;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferResponseRow;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.RecordNoticeDelivered;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.model.operation.transfer.VoidHold;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.EndpointCall;
import io.sagaledger.replica.machine.Principal;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ApprovalTest {
    private final TestCluster cluster = new TestCluster();
    private final TestReplica owner = cluster.getOwner(0);
    private final Principal bank = cluster.createParticipant("bank", "https://bank.example/approvals");

    @BeforeEach
    void createAccounts() {
        cluster.createAccount(PAYER, "bank", 1_000_000);
        cluster.createAccount(PAYEE, null, 0);
    }

    @Test
    void fencesVerdictOfPreviousOwner() {
        long startMillis = cluster.getTimeMillis();
        TransferId id = cluster.runSaga(createRequest("key", PAYEE, 100, false)).id();
        cluster.advanceTime(5);
        cluster.changeOwners();
        assertThat(owner.machine.listEndpointCalls()).isEqualTo(owner.tasks).hasSize(1);

        assertProblem(cluster.submitRequest(bank, new SubmitVerdict(id, false, 1)), ErrorCode.STALE_EPOCH);
        assertThat(owner.machine.getStatistics())
                .isEqualTo(new SagaStatistics(
                        1, 1, 1, 0, 0, 1, 0, 0, 1, startMillis, startMillis + TIMEOUT_MILLIS, 0, 0, 0, 0, 0, 0));
        assertThat(cluster.runSaga(new SubmitVerdict(id, true, 2)).state()).isEqualTo(TransferState.COMPLETED);
        assertThat(cluster.runSaga(new SubmitVerdict(id, false, 2)).state()).isEqualTo(TransferState.COMPLETED);
        assertThat(owner.machine.getStatistics())
                .isEqualTo(new SagaStatistics(1, 0, 0, 0, 0, 0, 1, 0, 1, 0, Long.MAX_VALUE, 0, 0, 0, 0, 0, 0));
        assertThat(owner.machine.isPending(owner.tasks.getFirst())).isFalse();
    }

    @Test
    void marksAStaleVerdictAsDefinitiveOnlyIfItsEpochHasEndedWithoutItsDecision() {
        TransferId undecided =
                cluster.runSaga(createRequest("undecided", PAYEE, 100, false)).id();
        TransferId approved =
                cluster.runSaga(createRequest("approved", PAYEE, 100, false)).id();
        TransferId declined =
                cluster.runSaga(createRequest("declined", PAYEE, 100, false)).id();
        cluster.runSaga(new SubmitVerdict(approved, true, 1));
        cluster.runSaga(new SubmitVerdict(declined, false, 1));
        cluster.changeOwners();

        assertStaleEpoch(new SubmitVerdict(undecided, true, 1), true);
        assertStaleEpoch(new SubmitVerdict(undecided, true, 3), false);
        assertStaleEpoch(new SubmitVerdict(approved, true, 1), false);
        assertStaleEpoch(new SubmitVerdict(declined, false, 1), false);
        assertStaleEpoch(new SubmitVerdict(approved, false, 1), true);
        assertStaleEpoch(new SubmitVerdict(declined, true, 1), true);
        cluster.runSaga(new SubmitVerdict(undecided, true, 2));
        assertStaleEpoch(new SubmitVerdict(undecided, true, 1), true);
    }

    @Test
    void marksOnlyThePermanentRefusalsOfADecisionAsDefinitive() {
        TransferId hold =
                cluster.runSaga(createRequest("hold", PAYEE, 100, true)).id();
        TransferId transfer =
                cluster.runSaga(createRequest("transfer", PAYEE, 100, false)).id();
        assertThat(cluster.submitRequest(new AcceptHold(hold, 0)))
                .matches(early -> early.isProblem() && !early.isDefinitive());
        cluster.runSaga(new SubmitVerdict(hold, true, 1));

        assertThat(List.of(
                        cluster.submitRequest(new AcceptHold(hold, 101)),
                        cluster.submitRequest(bank, new RejectHold(hold)),
                        cluster.submitRequest(new VoidHold(hold)),
                        cluster.submitRequest(new AcceptHold(transfer, 0))))
                .allMatch(Response::isDefinitive);
    }

    /** Checks the response as the forwarding node decodes it. */
    private void assertStaleEpoch(SubmitVerdict verdict, boolean expectedDefinitive) {
        var writer = new ByteWriter();
        cluster.submitRequest(bank, verdict).writeTo(writer);
        Response response = ResponseCodec.readResponse(new ByteReader(writer.toByteArray()));

        assertProblem(response, ErrorCode.STALE_EPOCH);
        assertThat(response.isDefinitive()).isEqualTo(expectedDefinitive);
    }

    @Test
    void refusesAcceptWhileApprovingAndHidesTheSagaFromAnotherParticipant() {
        TransferId id = cluster.runSaga(createRequest("key", PAYEE, 100, true)).id();
        assertProblem(cluster.submitRequest(new AcceptHold(id, 0)), ErrorCode.INVALID_STATE);
        assertProblem(
                cluster.submitRequest(cluster.createParticipant("other", null), new SubmitVerdict(id, true, 1)),
                ErrorCode.TRANSFER_NOT_FOUND);
        assertThat(owner.machine.isPending(owner.tasks.getFirst())).isTrue();
    }

    @Test
    void repeatsAnotherParticipantsVerdictUntilThePayeeIsKnown() {
        Principal other = cluster.createParticipant("other", null);
        TransferId id = cluster.runSaga(createRequest("key", PAYEE, 100, false)).id();
        var _ = cluster.startRequest(Principal.OPERATOR, new SubmitVerdict(id, true, 1));

        assertThat(cluster.startRequest(other, new SubmitVerdict(id, true, 1))).isCompletedWithValue(null);
    }

    @Test
    void keepsCancelNoticeUntilTheCurrentOwnerDeliversIt() {
        TransferId id = cluster.runSaga(createRequest("key", 900, 100, false)).id();
        assertThat(cluster.runSaga(new SubmitVerdict(id, true, 1)).reason()).isEqualTo(Reason.PAYEE_NOT_FOUND);
        ApprovalTask notice = owner.tasks.getLast();
        assertThat(notice.type()).isEqualTo(ApprovalTask.Type.CANCEL_NOTICE);

        cluster.changeOwners();
        cluster.applyEntry(
                0, replica -> replica.machine.applyWrite(Principal.OPERATOR, new RecordNoticeDelivered(id, 1), false));
        assertThat(owner.machine.listEndpointCalls()).containsExactly(notice);
        cluster.applyEntry(
                0, replica -> replica.machine.applyWrite(Principal.OPERATOR, new RecordNoticeDelivered(id, 2), false));
        assertThat(owner.machine.isPending(notice)).isFalse();
    }

    @Test
    void keepsEveryCancelNoticeAndRefusesNewSagasOfABackloggedParticipant() {
        CreateTransfer first = createRequest("first", PAYEE, 1, false);
        TransferId firstId = cluster.runSaga(first).id();
        cluster.applyEntry(0, replica -> {
            for (int index = 0; index < OutcomeNotices.MAX_COUNT_PER_ENDPOINT; index++) {
                var request = new CreateTransfer(PAYER, "key" + index, PAYEE, 1, TIMEOUT_MILLIS, null, false, false);
                var answer = (ApplyResult.ReadyRow) replica.machine.applyWrite(bank, request, true);
                replica.machine.applyWrite(
                        bank, new SubmitVerdict(new TransferResponseRow(answer.response()).id(), false, 1), false);
            }
        });
        cluster.runSaga(new SubmitVerdict(firstId, false, 1));
        List<EndpointCall> notices = owner.machine.listEndpointCalls();
        assertThat(notices).hasSize(OutcomeNotices.MAX_COUNT_PER_ENDPOINT + 1);

        CreateTransfer refused = createRequest("refused", PAYEE, 1, false);
        assertProblem(cluster.submitRequest(refused), ErrorCode.OVERLOADED);
        assertThat(cluster.runSaga(first).id()).isEqualTo(firstId);
        cluster.createAccount(TestCluster.SAME_SHARD_PAYEE, null, 1);
        assertThat(cluster.submitRequest(new CreateTransfer(
                        TestCluster.SAME_SHARD_PAYEE, "key", PAYER, 1, TIMEOUT_MILLIS, null, false, true)))
                .isInstanceOf(Response.Transfer.class);

        cluster.applyEntry(
                0,
                replica -> notices.subList(0, 2)
                        .forEach(notice -> replica.machine.applyWrite(
                                Principal.OPERATOR,
                                new RecordNoticeDelivered(((ApprovalTask) notice).id(), 1),
                                false)));
        assertThat(cluster.runSaga(refused).state()).isEqualTo(TransferState.APPROVING);
    }
}
