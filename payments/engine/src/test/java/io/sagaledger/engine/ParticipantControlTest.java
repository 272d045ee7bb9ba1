package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.IdRange;
import io.sagaledger.model.IsoCurrencies;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.ParticipantControls;
import io.sagaledger.model.ParticipantStatus;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.model.operation.group.GetTransferGroup;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.settings.RegisterCurrency;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Principal;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParticipantControlTest {
    private TestCluster cluster;
    private Principal north;
    private Principal south;

    @BeforeEach
    void createCluster() {
        createClusterAtLevel(FeatureLevel.LATEST);
    }

    private void createClusterAtLevel(int level) {
        cluster = TestCluster.createAtLevel(level);
        north = cluster.createParticipant("north", null);
        south = cluster.createParticipant("south", null);
        cluster.createAccount(PAYER, "north", 1_000);
        cluster.createAccount(PAYEE, "south", 0);
    }

    @ParameterizedTest
    @CsvSource({"north, PAYER_SUSPENDED", "south, PAYEE_SUSPENDED"})
    void declinesPaymentsUntilTheSuspensionEnds(String name, Reason expected) {
        Response.Transfer earlier = cluster.runSaga(createRequest("earlier", PAYEE, 1, false));
        setStatus(name, ParticipantStatus.SUSPENDED);
        cluster.changeSettings(new PutParticipant(name, Patch.ofAbsent(), "secret"));

        assertThat(cluster.runSaga(createRequest("transfer", PAYEE, 10, false)).reason())
                .isEqualTo(expected);
        assertThat(cluster.runSaga(createRequest("hold", PAYEE, 10, true)).reason())
                .isEqualTo(expected);
        assertThat(cluster.submitRequest(north, createRequest("earlier", PAYEE, 1, false)))
                .isEqualTo(earlier);
        cluster.assertBalances(PAYER, 999, 0);

        setStatus(name, ParticipantStatus.ACTIVE);
        assertThat(cluster.runSaga(createRequest("later", PAYEE, 10, false)).state())
                .isEqualTo(TransferState.COMPLETED);
    }

    @Test
    void declinesATransferThatItsBankApprovesAfterTheSuspension() {
        cluster.changeSettings(new PutParticipant("north", Patch.of("http://localhost/approve"), "secret"));
        Response.Transfer transfer = cluster.runSaga(createRequest("transfer", PAYEE, 10, false));
        setStatus("north", ParticipantStatus.SUSPENDED);

        assertThat(cluster.runSaga(new SubmitVerdict(transfer.id(), true, cluster.getEpoch()))
                        .reason())
                .isEqualTo(Reason.PAYER_SUSPENDED);
        cluster.assertBalances(PAYER, 1_000, 0);
    }

    @Test
    void settlesAnEarlierHoldAndLetsOnlyTheOperatorRefund() {
        Response.Transfer hold = cluster.runSaga(createRequest("hold", PAYEE, 10, true));
        setStatus("north", ParticipantStatus.SUSPENDED);
        Response.Transfer captured = cluster.runSaga(new AcceptHold(hold.id(), 0));
        cluster.assertBalances(PAYEE, 10, 0);
        setStatus("north", ParticipantStatus.ACTIVE);
        setStatus("south", ParticipantStatus.SUSPENDED);

        var refused = (Response.Transfer) cluster.awaitResponse(south, cluster.createRefund("bank", captured, 10));
        cluster.runSaga(cluster.createRefund("operator", captured, 10));

        assertThat(refused.reason()).isEqualTo(Reason.PAYER_SUSPENDED);
        cluster.assertBalances(PAYER, 1_000, 0);
        assertProblem(createAccount(south, 500, "EUR"), ErrorCode.FORBIDDEN);
    }

    @Test
    void completesTheOperatorsRefundFromASuspendedBankAfterAVerdict() {
        Response.Transfer payment = cluster.runSaga(createRequest("payment", PAYEE, 10, false));
        setCreditApprovalUrl("north");
        setStatus("south", ParticipantStatus.SUSPENDED);
        Response.Transfer refund = cluster.runSaga(cluster.createRefund("operator", payment, 10));

        assertThat(approveCredit(refund.id()).reason()).isNull();
        cluster.assertBalances(PAYER, 1_000, 0);
    }

    @ParameterizedTest
    @CsvSource({"3, PAYEE_SUSPENDED", "4, GROUP_FAILED"})
    void failsAGroupWhoseCreditASuspendedBankApproves(int level, Reason expectedLegReason) {
        createClusterAtLevel(level);
        setCreditApprovalUrl("south");
        List<GroupLeg> legs = List.of(
                new GroupLeg(0, PAYER, PAYEE, 10, "EUR", north.participantId()),
                new GroupLeg(1, PAYER, PAYEE, 20, "EUR", north.participantId()));
        Response.Transfer firstLeg = cluster.runSaga(
                new CreateTransferGroup("group", legs, TestCluster.TIMEOUT_MILLIS, null, Metadata.EMPTY));
        List<ApprovalTask> requests = List.copyOf(cluster.getOwner(0).tasks);
        approveCredit(requests.getFirst().id());
        setStatus("south", ParticipantStatus.SUSPENDED);

        assertThat(approveCredit(requests.getLast().id()).reason()).isEqualTo(expectedLegReason);
        var group = (Response.GroupStatus) cluster.submitRequest(
                new GetTransferGroup(firstLeg.attributes().group().groupId(), true, true));
        assertThat(group.reason()).isEqualTo(Reason.PAYEE_SUSPENDED);
        cluster.assertBalances(PAYER, 1_000, 0);
    }

    @Test
    void reservesBothEndsOfARangeAndKeepsExistingAccounts() {
        Response existing = createAccount(south, 150, "EUR");
        cluster.changeSettings(createRangeChange("north", new IdRange(100, 199), new IdRange(300, 300)));

        for (long id : new long[] {100, 199, 300}) {
            assertProblem(createAccount(Principal.OPERATOR, id, "EUR"), ErrorCode.FORBIDDEN);
            assertThat(createAccount(north, id, "EUR")).isInstanceOf(Response.Account.class);
            assertProblem(createAccount(south, id, "EUR"), ErrorCode.FORBIDDEN);
        }
        for (long id : new long[] {99, 200, 301}) {
            assertProblem(createAccount(north, id, "EUR"), ErrorCode.FORBIDDEN);
            assertThat(createAccount(south, id, "EUR")).isInstanceOf(Response.Account.class);
        }
        assertThat(createAccount(south, 150, "EUR")).isEqualTo(existing);
    }

    @Test
    void refusesAnotherParticipantsRangeUntilItIsReplaced() {
        cluster.changeSettings(createRangeChange("north", new IdRange(100, 199)));
        cluster.changeSettings(createRangeChange("south", new IdRange(200, 299)));
        for (IdRange range : List.of(new IdRange(1, 100), new IdRange(199, 299), new IdRange(1, 999))) {
            assertProblem(cluster.submitRequest(createRangeChange("south", range)), ErrorCode.CONFLICT);
        }

        cluster.changeSettings(createRangeChange("north"));
        cluster.changeSettings(createRangeChange("south", new IdRange(150, 250)));

        assertThat(createAccount(north, 251, "EUR")).isInstanceOf(Response.Account.class);
        assertThat(createAccount(south, 150, "EUR")).isInstanceOf(Response.Account.class);
    }

    @Test
    void createsAccountsInAnotherCurrencyOnlyWhileItIsRegistered() {
        assertThat(IsoCurrencies.CODES).isSorted().allMatch(code -> code.matches("[A-Z]{3}"));
        assertProblem(createAccount(north, 500, "PTS"), ErrorCode.INVALID_REQUEST);
        cluster.changeSettings(new RegisterCurrency("PTS", true));
        Response created = createAccount(north, 500, "PTS");
        cluster.changeSettings(new RegisterCurrency("PTS", false));

        assertThat(createAccount(north, 500, "PTS"))
                .isInstanceOf(Response.Account.class)
                .isEqualTo(created);
        assertProblem(createAccount(north, 501, "PTS"), ErrorCode.INVALID_REQUEST);
        assertThat(TestCluster.createAtLevel(FeatureLevel.LEVEL_2)
                        .submitRequest(new CreateAccount(1, "PTS", null, 0, Limits.NONE)))
                .isInstanceOf(Response.Account.class);
    }

    private Response createAccount(Principal principal, long id, String currency) {
        return cluster.submitRequest(principal, new CreateAccount(id, currency, null, 0, Limits.NONE));
    }

    private void setCreditApprovalUrl(String name) {
        cluster.changeSettings(new PutParticipant(
                name, Patch.ofAbsent(), Patch.ofAbsent(), "secret", Patch.of("http://localhost/credit")));
    }

    private Response.Transfer approveCredit(TransferId id) {
        return cluster.runSaga(new SubmitVerdict(id, ApprovalRole.PAYEE, true, cluster.getEpoch(), null));
    }

    private void setStatus(String name, ParticipantStatus status) {
        cluster.changeSettings(createChange(name, new ParticipantControls.Change(status, null)));
    }

    private static PutParticipant createRangeChange(String name, IdRange... ranges) {
        return createChange(name, new ParticipantControls.Change(null, List.of(ranges)));
    }

    static PutParticipant createChange(String name, ParticipantControls.Change change) {
        return new PutParticipant(name, Patch.ofAbsent(), Patch.ofAbsent(), "secret", Patch.ofAbsent(), change);
    }
}
