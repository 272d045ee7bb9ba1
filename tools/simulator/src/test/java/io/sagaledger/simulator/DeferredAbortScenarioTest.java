package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.Generations;
import io.sagaledger.engine.runtime.ApprovalBatch;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.GroupLeg;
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
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.model.operation.group.GetTransferGroup;
import io.sagaledger.model.operation.settings.GetSettings;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.simulator.cluster.ApprovalEndpoint;
import io.sagaledger.simulator.cluster.ClusterConfig;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.history.HistoryChecker;
import io.sagaledger.simulator.workload.LivenessProbe;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Shards 0 to 4 lose entries while shards 5 to 9, which lose none, are unreachable. The control shard serves throughout. */
class DeferredAbortScenarioTest {
    private static final ClusterConfig CONFIG =
            new ClusterConfig(3, 10, 1, ClusterConfig.Delays.WAN, ClusterConfig.Capacities.DEFAULT);
    private static final long GROUP_TIMEOUT_MILLIS = 25_000;

    /** What would abort an undecided group. */
    enum Trigger {
        DEADLINE,
        SUSPENSION,
        FREEZE_OF_THE_FIRST_PAYER,
        FREEZE_OF_ANOTHER_PAYER
    }

    private Scenario scenario;

    /** A log index of shard 0 at which it awaits the unreachable shards. */
    private long suspendedIndex;

    @AfterEach
    void checkLedger() {
        scenario.healCluster();
        new HistoryChecker(scenario.cluster, scenario.client).checkLosses();
    }

    @ParameterizedTest
    @EnumSource
    void completesGroupWhoseCommitOnlyAnUnreachableShardKnows(Trigger trigger) {
        startCluster();
        CreateTransferGroup request = createGroup(5);
        TransferId groupId = startGroup(request);
        Runnable reconnectSurvivors = isolateSurvivors();
        approveLastCall();
        assertThat(awaitGroup("s1n2", groupId).state()).isEqualTo(TransferState.COMPLETED);
        Runnable reconnect = forceRecovery(reconnectSurvivors);

        applyTrigger(trigger, request);
        scenario.runFor(30 * SECOND);
        restartFromCheckpoints();
        reconnect.run();

        assertThat(awaitGroup("s3n1", groupId).state()).isEqualTo(TransferState.COMPLETED);
        assertThat(request.legs())
                .allSatisfy(leg -> assertThat(scenario.getBalance("s3n1", leg.payee()))
                        .isEqualTo(Scenario.OPENING_BALANCE + leg.amount()));
    }

    @ParameterizedTest
    @CsvSource({
        "DEADLINE,EXPIRED",
        "SUSPENSION,PAYER_SUSPENDED",
        "FREEZE_OF_THE_FIRST_PAYER,PAYER_FROZEN",
        "FREEZE_OF_ANOTHER_PAYER,PAYER_FROZEN"
    })
    void abortsUncommittedGroupOnceItsShardsHaveReported(Trigger trigger, Reason expected) {
        startCluster();
        CreateTransferGroup request = createGroup(5);
        TransferId groupId = startGroup(request);
        Runnable reconnect = forceRecovery(isolateSurvivors());

        applyTrigger(trigger, request);
        if (trigger == Trigger.DEADLINE) {
            scenario.runFor(30 * SECOND);
            restartFromCheckpoints();
        }
        scenario.cluster.getApprovalEndpoint().setPolicy(_ -> ApprovalBatch.Verdict.APPROVED);
        reconnect.run();

        assertThat(awaitGroup("s3n1", groupId).reason()).isEqualTo(expected);
        assertThat(request.legs())
                .allSatisfy(leg ->
                        assertThat(scenario.getBalance("s3n1", leg.payer())).isEqualTo(Scenario.OPENING_BALANCE));
    }

    @Test
    void expiresGroupWithoutAnAccountOnAnUnreachableShard() {
        startCluster();
        TransferId groupId = startGroup(createGroup(3));
        forceRecovery(isolateSurvivors());

        assertThat(awaitGroup("s3n1", groupId).reason()).isEqualTo(Reason.EXPIRED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void freezesAccountWhoseTransferAwaitsAnUnreachableShard(boolean isCredited) {
        startCluster();
        long payer = scenario.createAccount(0, "approver");
        long localPayee = scenario.createAccount(0);
        CreateTransfer request = scenario.createTransfer(payer, scenario.createAccount(5), 30);
        scenario.submitRequest("s1n1", request);
        Runnable reconnectSurvivors = isolateSurvivors();
        if (isCredited) {
            approveLastCall();
            scenario.executeTransfer("s1n2", request);
        }
        Runnable reconnect = forceRecovery(reconnectSurvivors);

        assertThat(scenario.awaitResponse(scenario.submitRequest("s3n1", createFreeze(payer))))
                .isInstanceOf(Response.Account.class);
        assertThat(scenario.executeTransfer("s3n1", scenario.createTransfer(payer, localPayee, 1))
                        .reason())
                .isEqualTo(Reason.PAYER_FROZEN);
        scenario.cluster.getApprovalEndpoint().setPolicy(_ -> ApprovalBatch.Verdict.APPROVED);
        restartFromCheckpoints();
        reconnect.run();

        assertThat(scenario.executeTransfer("s3n1", request).reason())
                .isEqualTo(isCredited ? null : Reason.PAYER_FROZEN);
        assertThat(scenario.getBalance("s3n1", payer)).isEqualTo(Scenario.OPENING_BALANCE - (isCredited ? 30 : 0));
    }

    @Test
    void completesHoldWhoseAcceptanceWasLostAndReleasesAnUnrelatedHold() {
        startCluster();
        CreateTransfer request = scenario.createHold(scenario.createAccount(0), scenario.createAccount(5), 400, 5_000);
        Response.Transfer hold = scenario.executeTransfer("s1n1", request);
        long otherPayer = scenario.createAccount(0);
        scenario.executeTransfer("s1n1", scenario.createHold(otherPayer, request.account(), 30, 6_000));
        Runnable reconnectSurvivors = isolateSurvivors();
        scenario.executeTransfer("s1n2", new AcceptHold(hold.id(), 300));
        Runnable reconnect = forceRecovery(reconnectSurvivors);

        scenario.runFor(10 * SECOND);
        assertThat(scenario.getBalance("s3n1", otherPayer)).isEqualTo(Scenario.OPENING_BALANCE);
        reconnect.run();

        scenario.executeRequest("s3n1", new GetAudit(true));
        assertThat(scenario.executeTransfer("s3n1", request).capturedAmount()).isEqualTo(300);
    }

    /** One site stays away, so the rebooted nodes start an unforced generation. */
    @Test
    void releasesHoldsAfterARebootWhileThePayeesShardIsUnreachable() {
        startCluster();
        long payer = scenario.createAccount(0);
        scenario.executeTransfer("s1n1", scenario.createHold(payer, scenario.createAccount(5), 400, 5_000));
        scenario.runFor(SECOND);
        scenario.isolateNodes("s1n2", "s2n2", "s3n2", "s4n2", "s5n2");
        scenario.getNode("s5n1").crashProcess();
        List<SimulatedNode> rebooted = scenario.getNodes("s1n1", "s2n1", "s3n1", "s4n1");
        rebooted.forEach(SimulatedNode::losePower);
        rebooted.forEach(SimulatedNode::startProcess);

        scenario.runFor(20 * SECOND);

        assertThat(Generations.startsGeneration(0, scenario.getStatus("s3n1", 0).epoch()))
                .isTrue();
        assertThat(scenario.getBalance("s3n1", payer)).isEqualTo(Scenario.OPENING_BALANCE);
    }

    private void startCluster() {
        scenario = new Scenario(3, CONFIG);
        scenario.cluster.getApprovalEndpoint().setPolicy(_ -> ApprovalBatch.Verdict.PENDING);
        scenario.executeRequest("s1n1", new PutParticipant("approver", Patch.of(ApprovalEndpoint.URL), "secret"));
        scenario.executeRequest("s1n1", new PutParticipant("bank", Patch.ofAbsent(), "secret"));
    }

    /** The first two legs vote at once and lose entries. The last one, on {@code approvingShard}, waits for a verdict. */
    private CreateTransferGroup createGroup(int approvingShard) {
        return new CreateTransferGroup(
                "group",
                List.of(createLeg(0, 0, "bank"), createLeg(1, 1, "bank"), createLeg(2, approvingShard, "approver")),
                GROUP_TIMEOUT_MILLIS,
                null,
                Metadata.EMPTY);
    }

    private GroupLeg createLeg(int index, int shard, String participant) {
        long payer = scenario.createAccount(shard, participant);
        int participantId = ((Response.CurrentSettings) scenario.executeRequest("s1n1", new GetSettings(true)))
                .settings()
                .getParticipant(participant)
                .id();
        return new GroupLeg(index, payer, scenario.createAccount(shard), 30, "EUR", participantId);
    }

    private TransferId startGroup(CreateTransferGroup request) {
        return scenario.executeTransfer("s1n1", request).attributes().group().groupId();
    }

    private Response.GroupStatus awaitGroup(String node, TransferId groupId) {
        return (Response.GroupStatus) scenario.executeRequest(node, new GetTransferGroup(groupId, true, true));
    }

    private void approveLastCall() {
        ApprovalBatch.Line call =
                scenario.cluster.getApprovalEndpoint().getCalls().getLast();
        scenario.executeRequest(
                "s1n2", new SubmitVerdict(call.task().id(), ApprovalRole.PAYER, true, call.epoch(), null));
    }

    private void applyTrigger(Trigger trigger, CreateTransferGroup request) {
        switch (trigger) {
            case DEADLINE -> {}
            case SUSPENSION ->
                scenario.submitRequest(
                        "s3n3",
                        new PutParticipant(
                                "bank",
                                Patch.ofAbsent(),
                                Patch.ofAbsent(),
                                "secret",
                                Patch.ofAbsent(),
                                new ParticipantControls.Change(ParticipantStatus.SUSPENDED, null)));
            case FREEZE_OF_THE_FIRST_PAYER ->
                scenario.submitRequest(
                        "s3n1", createFreeze(request.legs().getFirst().payer()));
            case FREEZE_OF_ANOTHER_PAYER ->
                scenario.submitRequest(
                        "s3n1", createFreeze(request.legs().get(1).payer()));
        }
        scenario.runFor(3 * SECOND);
    }

    private static UpdateAccount createFreeze(long account) {
        return new UpdateAccount(account, AccountStatus.FROZEN, null, UpdateAccount.ANY_VERSION);
    }

    private Runnable isolateSurvivors() {
        scenario.runFor(SECOND);
        return scenario.isolateNodes("s3n1", "s4n1");
    }

    /** Returns once shard 0 has an owner again, with the action that makes shards 5 to 9 reachable. */
    private Runnable forceRecovery(Runnable reconnectSurvivors) {
        scenario.forceRecoveryWithout(reconnectSurvivors, "s1n1", "s2n1");
        Runnable reconnect = scenario.isolateSecondNodesBeforeReconciliation();
        suspendedIndex = scenario.getNode("s3n1").findProcess().getAppliedIndex(0);
        // An update without a key is not repeated if its shard is still electing an owner.
        scenario.runFor(3 * SECOND);
        return reconnect;
    }

    /** Logs more than {@code checkpointLogBytes} on shard 0, and restarts its replicas. */
    private void restartFromCheckpoints() {
        long account =
                LivenessProbe.findAccountInShard(scenario.cluster.getTopology().sharding(), 0, 1_000_000);
        scenario.executeRequest("s3n1", new CreateAccount(account, "EUR", null, 0, Limits.NONE));
        scenario.client.executeAll(
                scenario.getNode("s3n1"),
                IntStream.range(0, 100)
                        .mapToObj(index -> new Deposit(account, "k".repeat(100) + index, 1))
                        .toList(),
                Response.Transfer.class);
        scenario.runFor(SECOND);
        List<SimulatedNode> replicas = scenario.getNodes("s3n1", "s4n1", "s5n1");
        assertThat(replicas).allMatch(node -> node.findProcess().getCheckpointIndex(0) >= suspendedIndex);
        replicas.forEach(SimulatedNode::crashProcess);
        replicas.forEach(SimulatedNode::startProcess);
        scenario.runFor(2 * SECOND);
    }
}
