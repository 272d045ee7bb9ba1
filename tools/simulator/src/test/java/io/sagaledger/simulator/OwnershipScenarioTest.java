package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.engine.runtime.ApprovalBatch;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.SagaStatistics;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.simulator.cluster.ApprovalEndpoint;
import io.sagaledger.simulator.history.Operation;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OwnershipScenarioTest {
    private final Scenario scenario = new Scenario(2);
    private final ApprovalEndpoint endpoint = scenario.cluster.getApprovalEndpoint();
    private long payer;
    private long payee;

    @BeforeEach
    void createAccounts() {
        scenario.executeRequest("s1n1", new PutParticipant("bank", Patch.of(ApprovalEndpoint.URL), "secret"));
        payer = scenario.createAccount(0, "bank");
        payee = scenario.createAccount(1);
    }

    @AfterEach
    void checkHistory() {
        scenario.close();
    }

    @Test
    void discardsVerdictThatPausedOwnerReceived() {
        endpoint.setPolicy(line -> line.epoch() == 1 ? ApprovalBatch.Verdict.APPROVED : ApprovalBatch.Verdict.DECLINED);
        CreateTransfer transfer = scenario.createTransfer(payer, payee, 30);
        scenario.submitRequest("s1n1", transfer);
        scenario.runUntil(() -> !endpoint.getCalls().isEmpty(), SECOND);

        scenario.getNode("s1n1").pauseProcess();
        scenario.runFor(10 * SECOND);
        scenario.getNode("s1n1").resumeProcess();

        assertThat(scenario.executeTransfer("s1n1", transfer).reason()).isEqualTo(Reason.DECLINED);
        assertThat(scenario.getBalance("s1n1", payee)).isEqualTo(Scenario.OPENING_BALANCE);
    }

    @Test
    void asksAgainAfterTakeoverAndFencesLateVerdict() {
        endpoint.setPolicy(_ -> ApprovalBatch.Verdict.PENDING);
        Operation attempt = scenario.submitRequest("s3n1", scenario.createTransfer(payer, payee, 30));
        scenario.runUntil(() -> endpoint.getCalls().size() == 1, SECOND);
        scenario.getNode("s1n1").crashProcess();
        scenario.runUntil(() -> endpoint.getCalls().size() == 2, 2 * SECOND);
        TransferId id = endpoint.getCalls().getFirst().task().id();

        Operation stale = scenario.submitRequest(
                "s3n1",
                new SubmitVerdict(id, false, endpoint.getCalls().getFirst().epoch()));
        assertThat(scenario.awaitError(stale)).isEqualTo(ErrorCode.STALE_EPOCH);
        scenario.executeRequest(
                "s3n1",
                new SubmitVerdict(id, true, endpoint.getCalls().getLast().epoch()));

        assertThat(scenario.awaitResponse(attempt)).extracting("state").isEqualTo(TransferState.COMPLETED);
        assertThat(SagaStatistics.of(scenario.getStatus("s3n1", 0)).fencedDecisions())
                .isEqualTo(1);
    }

    @Test
    void stopsCallingEndpointWhenLeaseExpires() {
        endpoint.setFailureProbability(1);
        scenario.submitRequest("s1n1", scenario.createTransfer(payer, payee, 30));
        scenario.runUntil(() -> !endpoint.getCalls().isEmpty(), 10 * SECOND);
        scenario.isolateNodes("s1n1", "s2n1");
        scenario.runUntil(() -> !scenario.getStatus("s1n1", 0).lease(), SECOND);
        int callCount = endpoint.getCalls().size();

        endpoint.setFailureProbability(0);
        scenario.runFor(10 * SECOND);

        assertThat(endpoint.getCalls().stream().skip(callCount)).isNotEmpty().allMatch(line -> line.epoch() > 1);
    }

    @Test
    void releasesMoneyAtDeadlineWhileEndpointIsDown() {
        endpoint.setFailureProbability(1);

        assertThat(scenario.executeTransfer("s2n1", scenario.createHold(payer, payee, 30, 2000))
                        .reason())
                .isEqualTo(Reason.EXPIRED);
        assertThat(scenario.getBalance("s2n1", payer)).isEqualTo(Scenario.OPENING_BALANCE);
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, 3_600_000})
    void expiresIdleHoldOnTimeAfterTakeoverBySiteWithWrongClock(long jumpMillis) {
        Response.Transfer hold = scenario.executeTransfer("s3n1", scenario.createHold(payer, payee, 30, 5000));
        scenario.getNode("s2n1").getClock().setJumpMillis(jumpMillis);
        scenario.getNode("s1n1").crashProcess();
        scenario.runFor(6 * SECOND);

        Response.Transfer expired = scenario.executeTransfer("s3n1", new GetTransfer(hold.id(), false));

        assertThat(expired.reason()).isEqualTo(Reason.EXPIRED);
        assertThat(expired.steps().getLast().site()).isEqualTo(1);
        assertThat(expired.steps().getLast().timeMillis() - hold.deadlineMillis())
                .isBetween(0L, 100L);
    }

    @Test
    void movesOwnershipOffStalledDiskAndKeepsAcceptedHoldAfterwards() {
        Response.Transfer hold = scenario.executeTransfer("s3n1", scenario.createHold(payer, payee, 30, 10_000));
        scenario.getNode("s1n1").findProcess().getWalThread().suspendTasks();
        scenario.executeRequest("s3n1", new Deposit(payer, "starts-an-fsync", 1));
        scenario.runUntil(() -> scenario.getStatus("s3n1", 0).ownerSite() > 0, 4 * SECOND);

        Response.Transfer accepted = scenario.executeTransfer("s3n1", new AcceptHold(hold.id(), 0));
        scenario.runFor(60 * SECOND);
        scenario.healCluster();

        assertThat(accepted.state()).isEqualTo(TransferState.COMPLETED);
        assertThat(scenario.executeTransfer("s1n1", new GetTransfer(hold.id(), true)))
                .isEqualTo(accepted);
    }

    @Test
    void givesAcceptAndRejectTheSameOutcomeAroundDeadline() {
        Set<Reason> reasons = new HashSet<>();
        for (int round = 0; round < 12; round++) {
            Response.Transfer hold = scenario.executeTransfer("s1n1", scenario.createHold(payer, payee, 30, 700));
            scenario.runFor(round * 50L * MILLISECOND);
            Operation accept = scenario.submitRequest(round % 2 == 0 ? "s2n1" : "s4n1", new AcceptHold(hold.id(), 20));
            Operation reject = scenario.submitRequest("s3n1", new RejectHold(hold.id()));

            assertThat(scenario.awaitResponse(accept)).isEqualTo(scenario.awaitResponse(reject));
            reasons.add(((Response.Transfer) accept.getResponse()).reason());
        }

        assertThat(reasons).containsExactlyInAnyOrder(null, Reason.REJECTED, Reason.EXPIRED);
    }
}
