package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.TIMEOUT_MILLIS;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.SagaStatistics;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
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
        assertThat(owner.machine.listApprovalTasks()).isEqualTo(owner.tasks).hasSize(1);

        assertProblem(cluster.submitRequest(bank, new Request.SubmitVerdict(id, false, 1)), ErrorCode.STALE_EPOCH);
        assertThat(owner.machine.getStatistics())
                .isEqualTo(new SagaStatistics(1, 1, 1, 0, 1, 0, 0, 1, startMillis, startMillis + TIMEOUT_MILLIS));
        assertThat(cluster.runSaga(new Request.SubmitVerdict(id, true, 2)).state())
                .isEqualTo(TransferState.COMPLETED);
        assertThat(cluster.runSaga(new Request.SubmitVerdict(id, false, 2)).state())
                .isEqualTo(TransferState.COMPLETED);
        assertThat(owner.machine.getStatistics())
                .isEqualTo(new SagaStatistics(1, 0, 0, 0, 0, 1, 0, 1, 0, Long.MAX_VALUE));
        assertThat(owner.machine.isPending(owner.tasks.getFirst())).isFalse();
    }

    @Test
    void refusesAcceptWhileApprovingAndVerdictOfAnotherParticipant() {
        TransferId id = cluster.runSaga(createRequest("key", PAYEE, 100, true)).id();
        assertProblem(cluster.submitRequest(new Request.AcceptHold(id, 0)), ErrorCode.INVALID_STATE);
        assertProblem(
                cluster.submitRequest(cluster.createParticipant("other", null), new Request.SubmitVerdict(id, true, 1)),
                ErrorCode.FORBIDDEN);
        assertThat(owner.machine.isPending(owner.tasks.getFirst())).isTrue();
    }

    @Test
    void keepsCancelNoticeUntilTheCurrentOwnerDeliversIt() {
        TransferId id = cluster.runSaga(createRequest("key", 900, 100, false)).id();
        assertThat(cluster.runSaga(new Request.SubmitVerdict(id, true, 1)).reason())
                .isEqualTo(Reason.PAYEE_NOT_FOUND);
        ApprovalTask notice = owner.tasks.getLast();
        assertThat(notice.cancel()).isTrue();

        cluster.changeOwners();
        cluster.applyEntry(0, replica -> replica.machine.applyCancelDelivered(1, id));
        assertThat(owner.machine.listApprovalTasks()).containsExactly(notice);
        cluster.applyEntry(0, replica -> replica.machine.applyCancelDelivered(2, id));
        assertThat(owner.machine.isPending(notice)).isFalse();
    }

    @Test
    void keepsEveryCancelNoticeAndRefusesNewSagasOfABackloggedParticipant() {
        Request.CreateTransfer first = createRequest("first", PAYEE, 1, false);
        TransferId firstId = cluster.runSaga(first).id();
        cluster.applyEntry(0, replica -> {
            for (int index = 0; index < CancelNotices.MAX_COUNT_PER_PARTICIPANT; index++) {
                var answer = (Answer.Ready)
                        replica.machine.applyWrite(bank, createRequest("key" + index, PAYEE, 1, false), true);
                replica.machine.applyWrite(
                        bank, new Request.SubmitVerdict(((Response.Transfer) answer.response()).id(), false, 1), false);
            }
        });
        cluster.runSaga(new Request.SubmitVerdict(firstId, false, 1));
        List<ApprovalTask> notices = owner.machine.listApprovalTasks();
        assertThat(notices).hasSize(CancelNotices.MAX_COUNT_PER_PARTICIPANT + 1);

        Request.CreateTransfer refused = createRequest("refused", PAYEE, 1, false);
        assertProblem(cluster.submitRequest(refused), ErrorCode.OVERLOADED);
        assertThat(cluster.runSaga(first).id()).isEqualTo(firstId);
        cluster.createAccount(TestCluster.SAME_SHARD_PAYEE, null, 1);
        assertThat(cluster.submitRequest(new Request.CreateTransfer(
                        TestCluster.SAME_SHARD_PAYEE, "key", PAYER, 1, TIMEOUT_MILLIS, null, false, true)))
                .isInstanceOf(Response.Transfer.class);

        cluster.applyEntry(
                0,
                replica ->
                        notices.subList(0, 2).forEach(notice -> replica.machine.applyCancelDelivered(1, notice.id())));
        assertThat(cluster.runSaga(refused).state()).isEqualTo(TransferState.APPROVING);
    }
}
