package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.SAME_SHARD_PAYEE;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.replica.machine.Principal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OperatorControlTest {
    private static final String URL = "https://bank.example/approvals";

    private final TestCluster cluster = new TestCluster();
    private final Principal bank = cluster.createParticipant("bank", URL);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void letsParticipantOnlyTightenTheOperatorsLimits(boolean setAtCreation) {
        Limits ceiling = new Limits(100, 1_000);
        cluster.submitRequest(new CreateAccount(PAYER, "EUR", "bank", 0, setAtCreation ? ceiling : Limits.NONE));
        if (!setAtCreation) {
            setLimits(Principal.OPERATOR, ceiling);
        }

        setLimits(bank, new Limits(50, 500));
        for (Limits looser :
                List.of(Limits.NONE, new Limits(101, 1_000), new Limits(100, 1_001), new Limits(1, Limits.UNLIMITED))) {
            assertProblem(setLimits(bank, looser), ErrorCode.FORBIDDEN);
        }
        assertThat(cluster.getAccount(PAYER).limits()).isEqualTo(new Limits(50, 500));
        setLimits(bank, ceiling);
        assertThat(cluster.getAccount(PAYER).limits()).isEqualTo(ceiling);

        setLimits(Principal.OPERATOR, Limits.NONE);
        setLimits(bank, new Limits(1, 1));
        setLimits(bank, Limits.NONE);
        assertThat(cluster.getAccount(PAYER).limits()).isEqualTo(Limits.NONE);
    }

    @Test
    void keepsTheParticipantsLimitsWhenTheOperatorChangesItsOwn() {
        cluster.createAccount(PAYER, "bank", 10_000);
        setLimits(Principal.OPERATOR, new Limits(5_000, 9_000));
        setLimits(bank, new Limits(500, 9_000));

        setLimits(Principal.OPERATOR, new Limits(4_000, 8_000));

        assertThat(cluster.getAccount(PAYER).limits()).isEqualTo(new Limits(500, 8_000));
        assertThat(cluster.runSaga(createRequest("key", PAYEE, 3_000, false)).reason())
                .isEqualTo(Reason.LIMIT_EXCEEDED);
        setLimits(Principal.OPERATOR, Limits.NONE);
        assertThat(cluster.getAccount(PAYER).limits()).isEqualTo(new Limits(500, 9_000));
    }

    @ParameterizedTest
    @CsvSource({
        "FROZEN,FROZEN,FROZEN",
        "FROZEN,CLOSED,CLOSED",
        "CLOSED,FROZEN,CLOSED",
        "CLOSED,CLOSED,CLOSED",
        "OPEN,FROZEN,FROZEN"
    })
    void keepsTheParticipantsStatusWhenTheOperatorReopens(
            AccountStatus participantStatus, AccountStatus operatorStatus, AccountStatus expected) {
        cluster.createAccount(PAYER, "bank", 0);
        setStatus(bank, participantStatus);

        assertThat(setStatus(Principal.OPERATOR, operatorStatus)).isEqualTo(expected);
        assertProblem(
                cluster.submitRequest(bank, new UpdateAccount(PAYER, AccountStatus.OPEN, null)), ErrorCode.FORBIDDEN);
        assertThat(setStatus(Principal.OPERATOR, AccountStatus.OPEN)).isEqualTo(participantStatus);
        assertThat(setStatus(bank, AccountStatus.OPEN)).isEqualTo(AccountStatus.OPEN);
    }

    @ParameterizedTest
    @CsvSource({"FROZEN,CLOSED", "CLOSED,FROZEN"})
    void recordsAnotherRestrictionThanTheOperators(AccountStatus operatorStatus, AccountStatus participantStatus) {
        cluster.createAccount(PAYER, "bank", 0);
        setStatus(Principal.OPERATOR, operatorStatus);

        assertThat(setStatus(bank, participantStatus)).isEqualTo(AccountStatus.CLOSED);
        assertThat(setStatus(Principal.OPERATOR, AccountStatus.OPEN)).isEqualTo(participantStatus);
    }

    @Test
    void recordsTheParticipantsFreezeDuringTheOperators() {
        cluster.createAccount(PAYER, "bank", 0);
        setStatus(Principal.OPERATOR, AccountStatus.FROZEN);
        setStatus(bank, AccountStatus.FROZEN);

        assertThat(setStatus(Principal.OPERATOR, AccountStatus.OPEN)).isEqualTo(AccountStatus.FROZEN);
    }

    @Test
    void changesApprovalUrlOnlyIfTheRequestHasIt() {
        assertThat(putApprovalUrl(Patch.ofAbsent())).isEqualTo(URL);
        assertThat(putApprovalUrl(Patch.of(null))).isNull();
    }

    @ParameterizedTest
    @CsvSource({"FROZEN,PAYER_FROZEN", "CLOSED,PAYER_CLOSED"})
    void endsApprovingSagasOfAnAccountThatTheOperatorBlocks(AccountStatus status, Reason expected) {
        cluster.createAccount(PAYER, "bank", 1_000);
        cluster.createAccount(SAME_SHARD_PAYEE, "bank", 1_000);
        cluster.createAccount(PAYEE, null, 0);
        TransferId held =
                cluster.runSaga(createRequest("held", PAYEE, 100, true)).id();
        cluster.runSaga(new SubmitVerdict(held, true, 1));
        TransferId first =
                cluster.runSaga(createRequest("first", PAYEE, 10, false)).id();
        TransferId second =
                cluster.runSaga(createRequest("second", PAYEE, 10, true)).id();
        TransferId unrelated = cluster.runSaga(
                        new CreateTransfer(SAME_SHARD_PAYEE, "key", PAYEE, 1, 1_000, null, false, true))
                .id();

        cluster.submitRequest(new UpdateAccount(PAYER, status, null));

        for (TransferId id : List.of(first, second)) {
            assertThat(cluster.runSaga(new SubmitVerdict(id, true, 1)).reason()).isEqualTo(expected);
        }
        assertThat(cluster.getOwner(0).tasks)
                .filteredOn(ApprovalTask::isNotice)
                .extracting(ApprovalTask::id)
                .containsExactly(first, second);
        assertThat(cluster.getTransfer(unrelated).state()).isEqualTo(TransferState.APPROVING);
        assertThat(cluster.runSaga(new AcceptHold(held, 0)).state()).isEqualTo(TransferState.COMPLETED);
        cluster.assertBalances(PAYER, 900, 0);
    }

    private AccountStatus setStatus(Principal principal, AccountStatus status) {
        return ((Response.Account) cluster.submitRequest(principal, new UpdateAccount(PAYER, status, null))).status();
    }

    private Response setLimits(Principal principal, Limits limits) {
        return cluster.submitRequest(principal, new UpdateAccount(PAYER, null, limits));
    }

    private String putApprovalUrl(Patch<String> url) {
        return cluster.changeSettings(new PutParticipant("bank", url, "secret"))
                .getParticipant("bank")
                .approvalUrl();
    }
}
