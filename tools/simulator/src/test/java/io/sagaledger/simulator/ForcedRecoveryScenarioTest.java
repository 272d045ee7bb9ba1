package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.sagaledger.consensus.Generations;
import io.sagaledger.engine.runtime.ApprovalBatch;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.Losses;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.SagaStatistics;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.account.Withdraw;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.model.operation.fee.SweepFees;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.model.operation.group.GetTransferGroup;
import io.sagaledger.model.operation.settings.GetSettings;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindPayee;
import io.sagaledger.model.operation.transfer.FindTransfer;
import io.sagaledger.model.operation.transfer.GetRefundOriginal;
import io.sagaledger.model.operation.transfer.GetRefundTotal;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.model.operation.transfer.ReleaseHolds;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.simulator.cluster.ApprovalEndpoint;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.history.HistoryChecker;
import io.sagaledger.simulator.history.Operation;
import io.sagaledger.simulator.network.Link;
import io.sagaledger.simulator.runtime.Nanos;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The first node of each site, with shards 0 to 4 and the control shard, loses entries. The shards of the second nodes lose none. */
@ParameterizedClass(name = "attested={0}")
@ValueSource(booleans = {false, true})
class ForcedRecoveryScenarioTest {
    @Parameter
    boolean attested;

    private final Scenario scenario = new Scenario(3, Scenario.TWO_NODES_PER_SITE);
    private final long rolledBack = scenario.createAccount(0);
    private final long intact = scenario.createAccount(5);

    @AfterEach
    void checkLedger() {
        scenario.healCluster();
        new HistoryChecker(scenario.cluster, scenario.client).checkLosses();
    }

    @Test
    void listsCreditWhoseDebitWasLostUntilTheClientRetries() {
        CreateTransfer request = createTransfer(rolledBack, intact, 30);
        Runnable reconnect = isolateSurvivors();
        Response.Transfer lost = scenario.executeTransfer("s1n2", request);
        forceRecovery(reconnect);

        Losses losses = readLosses();
        assertThat(losses.transfers())
                .extracting(Losses.Transfer::id, Losses.Transfer::debitMissing)
                .containsExactly(tuple(lost.id(), true));
        assertThat(losses.missingAmounts()).isEqualTo(Map.of("EUR", -30L));
        assertThat(losses.gaps()).extracting(Losses.Gap::shard).containsExactly(0, 1, 2, 3, 4, 5, 6, 7, 8, 9);

        assertThat(scenario.executeTransfer("s3n2", request).state()).isEqualTo(TransferState.COMPLETED);
        assertBalanceChanges(-30, 30);
        assertThat(readLosses().count()).isZero();
    }

    @Test
    void listsLostCreditWhosePayeeWasLostToo() {
        Runnable reconnect = isolateSurvivors();
        long lostPayee = scenario.createAccount(0);
        Response.Transfer lost = scenario.executeTransfer("s1n2", createTransfer(intact, lostPayee, 30));
        forceRecovery(reconnect);
        new HistoryChecker(scenario.cluster, scenario.client).awaitAllOutcomes(scenario.getNode("s3n2"));

        Losses losses = readLosses();
        assertThat(losses.transfers())
                .extracting(Losses.Transfer::id, Losses.Transfer::debitMissing, Losses.Transfer::payer)
                .containsExactly(tuple(lost.id(), false, intact));
        assertThat(losses.missingAmounts()).isEqualTo(Map.of("EUR", 30L));
    }

    @Test
    void paysOnlyTheLostLegWhenALostGroupIsRetried() {
        var request = new CreateTransferGroup(
                "group",
                List.of(
                        new GroupLeg(0, rolledBack, intact, 30, "EUR", 0),
                        new GroupLeg(1, intact, rolledBack, 7, "EUR", 0)),
                25_000,
                null,
                Metadata.EMPTY);
        Runnable reconnect = isolateSurvivors();
        Response.GroupStatus lost = executeGroup("s1n2", request);
        forceRecovery(reconnect);
        Response.GroupStatus retry = executeGroup("s3n2", request);

        assertThat(retry.id()).isNotEqualTo(lost.id());
        assertThat(retry.state()).isEqualTo(TransferState.COMPLETED);
        assertThat(retry.legIds().getLast()).isEqualTo(lost.legIds().getLast());
        assertBalanceChanges(-23, 23);
        assertThat(readLosses().count()).isZero();
    }

    private Response.GroupStatus executeGroup(String node, CreateTransferGroup request) {
        TransferId groupId =
                scenario.executeTransfer(node, request).attributes().group().groupId();
        return (Response.GroupStatus) scenario.executeRequest(node, new GetTransferGroup(groupId, true, true));
    }

    @Test
    void reconcilesThroughAFollowerWhenTheOwnerCannotReachThePeerShard() {
        Runnable reconnect = isolateSurvivors();
        scenario.executeTransfer("s1n2", createTransfer(rolledBack, intact, 30));
        forceRecovery(reconnect);
        SimulatedCluster cluster = scenario.cluster;
        scenario.runUntil(
                () -> scenario.getNodes("s3n1", "s4n1", "s5n1").contains(cluster.getLastLeader(0)),
                Scenario.TIMEOUT_NANOS);
        SimulatedNode owner = cluster.getLastLeader(0);
        cluster.getNetwork()
                .cutLinks(Link.listBothWays(
                        SimulatedCluster.getIds(List.of(owner)),
                        SimulatedCluster.getIds(scenario.getNodes("s1n2", "s2n2", "s3n2", "s4n2", "s5n2"))));

        assertThat(readLosses().missingAmounts()).isEqualTo(Map.of("EUR", -30L));
        scenario.executeTransfer("s3n2", createTransfer(rolledBack, intact, 7));
        assertBalanceChanges(-7, 37);
        assertThat(cluster.getLastLeader(0)).isSameAs(owner);
    }

    @Test
    void repeatsLostCredit() {
        Runnable reconnect = isolateSurvivors();
        scenario.executeTransfer("s1n2", createTransfer(intact, rolledBack, 30));
        forceRecovery(reconnect);

        scenario.executeTransfer("s3n2", createTransfer(intact, rolledBack, 7));
        assertBalanceChanges(37, -37);
        assertThat(readLosses().count()).isZero();
    }

    @Test
    void refusesTheTotalOfRefundsForAnOriginalThatWasReadBeforeTheRecovery() {
        Runnable reconnect = isolateSurvivors();
        Response.Transfer lost = scenario.executeTransfer("s1n2", createTransfer(intact, rolledBack, 30));
        GetRefundTotal outdatedRead = prepareRefund(lost);
        forceRecovery(reconnect);
        readLosses();

        assertThat(scenario.awaitError(scenario.submitRequest("s3n2", outdatedRead)))
                .isEqualTo(ErrorCode.OVERLOADED);
        assertThat(scenario.executeRequest("s3n2", prepareRefund(lost))).isInstanceOf(Response.RefundTotal.class);
        assertBalanceChanges(30, -30);
    }

    @Test
    void settlesSagaWhoseCreditReplyWasAppliedTrimmedAndLost() {
        CreateTransfer request = scenario.createTransfer(rolledBack, intact, 30);
        Operation attempt = scenario.submitRequest("s1n1", request);
        scenario.runUntil(() -> SagaStatistics.of(scenario.getStatus("s3n1", 0)).inFlight() == 1, SECOND);
        Runnable reconnect = scenario.isolateNodes("s3n1", "s4n1");
        scenario.awaitResponse(attempt);
        // Its request acknowledges the first reply, which the payee's shard then trims.
        scenario.executeTransfer("s1n2", createTransfer(rolledBack, intact, 5));
        forceRecovery(reconnect);

        assertThat(readLosses().transfers()).extracting(Losses.Transfer::amount).containsExactly(5L);
        assertThat(findTransfer(request).state()).isEqualTo(TransferState.COMPLETED);
        assertBalanceChanges(-30, 35);
    }

    @Test
    void creditsTransfersOfAnUncommittedTailWhoseSequencesALostEpochUsed() {
        scenario.runFor(SECOND);
        Runnable reconnect = scenario.isolateNodes("s1n1", "s2n1");
        LongStream.of(1, 2, 4)
                .forEach(amount -> scenario.submitRequest("s1n1", createTransfer(rolledBack, intact, amount)));
        scenario.executeTransfer("s3n2", createTransfer(rolledBack, intact, 100));
        scenario.forceRecoveryWithout(reconnect, "s3n1", "s4n1");

        assertThat(readLosses().transfers()).extracting(Losses.Transfer::amount).containsExactly(100L);
        new HistoryChecker(scenario.cluster, scenario.client).awaitAllOutcomes(scenario.getNode("s3n2"));
        assertBalanceChanges(-7, 107);
    }

    @Test
    void completesOverdueHoldWhoseAcceptanceWasLost() {
        CreateTransfer request = attestPayee(scenario.createHold(rolledBack, intact, 400, 5_000));
        Response.Transfer hold = scenario.executeTransfer("s1n2", request);
        Runnable reconnect = isolateSurvivors();
        scenario.executeTransfer("s1n2", new AcceptHold(hold.id(), 300));
        forceRecovery(reconnect);

        assertThat(readLosses().count()).isZero();
        assertThat(findTransfer(request).capturedAmount()).isEqualTo(300);
        assertBalanceChanges(-300, 300);
    }

    @Test
    void finishesSagasThatWaitedForTheLostShard() {
        Runnable reconnect = isolateSurvivors();
        scenario.executeTransfer("s1n2", createTransfer(intact, rolledBack, 1));
        CreateTransfer request = createTransfer(intact, rolledBack, 30);
        SweepFees sweep = new SweepFees(intact, "sweep", "EUR");
        List<Operation> attempts =
                List.of(scenario.submitRequest("s1n2", request), scenario.submitRequest("s1n2", sweep));
        forceRecovery(reconnect);

        scenario.runUntil(() -> attempts.stream().allMatch(Operation::isDone), Scenario.TIMEOUT_NANOS);
        assertThat(scenario.executeTransfer("s3n2", request).state()).isEqualTo(TransferState.COMPLETED);
        assertThat(scenario.executeTransfer("s3n2", sweep).state()).isEqualTo(TransferState.COMPLETED);
        assertBalanceChanges(31, -31);
    }

    @ParameterizedTest
    @CsvSource({"true,0", "false,-2"})
    void accountsForFeesOfASweepThatOneShardLost(boolean sweepIsLost, long expectedMissingAmount) {
        long payer = sweepIsLost ? intact : rolledBack;
        long collector = sweepIsLost ? rolledBack : intact;
        scenario.executeRequest("s1n2", new PutFee("EUR", new Settings.FeeSchedule(2, 0)));
        scenario.executeTransfer("s1n2", createTransfer(payer, collector, 30));
        Runnable reconnect = isolateSurvivors();
        scenario.executeTransfer("s1n2", new SweepFees(collector, "first", "EUR"));
        forceRecovery(reconnect);

        assertThat(readLosses().missingAmounts().getOrDefault("EUR", 0L)).isEqualTo(expectedMissingAmount);
        assertThat(scenario.executeTransfer("s3n2", new SweepFees(collector, "second", "EUR"))
                        .amount())
                .isEqualTo(2);
    }

    @Test
    void restoresSettingsThatTheControlShardLostFromAnotherShard() {
        Runnable reconnect = isolateSurvivors();
        scenario.executeRequest("s1n2", new PutFee("EUR", new Settings.FeeSchedule(2, 0)));
        forceRecovery(reconnect);

        scenario.executeRequest("s3n1", new PutFee("USD", new Settings.FeeSchedule(9, 0)));

        assertThat(((Response.CurrentSettings) scenario.executeRequest("s3n2", new GetSettings(true)))
                        .settings()
                        .fees())
                .containsOnlyKeys("EUR", "USD");

        assertThat(scenario.executeTransfer("s3n2", createTransfer(rolledBack, intact, 30))
                        .fee())
                .isEqualTo(2);
    }

    @Test
    void keepsALostParticipantWhileTheShardsThatKnowItAreUnreachable() {
        Runnable reconnect = isolateSurvivors();
        scenario.executeRequest("s1n2", new PutParticipant("lost", Patch.ofAbsent(), "secret"));
        Runnable reconnectIntactShards = recoverWithoutIntactShards(reconnect);
        scenario.runFor(10 * SECOND);

        var next = new PutParticipant("next", Patch.ofAbsent(), "secret");
        scenario.submitRequest("s3n1", next);
        scenario.submitRequest("s3n1", new PutFee("USD", new Settings.FeeSchedule(9, 0)));
        scenario.runFor(5 * SECOND);
        reconnectIntactShards.run();
        int nextId = ((Response.SettingsExcerpt) scenario.executeRequest("s3n1", next))
                .excerpt()
                .getParticipant("next")
                .id();

        assertThat(nextId).isGreaterThan(1);
        assertThat(((Response.CurrentSettings) scenario.executeRequest("s3n2", new GetSettings(true)))
                        .settings()
                        .participants()
                        .values())
                .extracting(Settings.Participant::name, Settings.Participant::id)
                .containsExactlyInAnyOrder(tuple("lost", 1), tuple("next", nextId));
    }

    @Test
    void reconcilesMoreCreditsThanOneWindowHolds() {
        long secondPayer = scenario.createAccount(0);
        Response.Attestation attestation = createTransfer(rolledBack, intact, 1).attestation();
        Runnable reconnect = isolateSurvivors();
        for (int round = 0; round < 12; round++) {
            long payer = round % 2 == 0 ? rolledBack : secondPayer;
            scenario.client.executeAll(
                    scenario.getNode("s1n1"),
                    Stream.generate(() ->
                                    scenario.createTransfer(payer, intact, 1).withAttestation(attestation))
                            .limit(1_000)
                            .toList(),
                    Response.Transfer.class);
        }
        forceRecovery(reconnect);

        Losses losses = readLosses();
        assertThat(losses.count()).isEqualTo(12_000);
        assertThat(losses.missingAmounts()).isEqualTo(Map.of("EUR", -12_000L));
    }

    private GetRefundTotal prepareRefund(Response.Transfer transfer) {
        var original =
                (Response.RefundOriginal) scenario.executeRequest("s3n2", new GetRefundOriginal(transfer.id(), true));
        return GetRefundTotal.of(transfer, original.payeeGeneration());
    }

    private CreateTransfer createTransfer(long payer, long payee, long amount) {
        return attestPayee(scenario.createTransfer(payer, payee, amount));
    }

    private CreateTransfer attestPayee(CreateTransfer request) {
        return attested
                ? request.withAttestation(
                        (Response.Attestation) scenario.executeRequest("s3n2", new FindPayee(request.payee())))
                : request;
    }

    private Runnable isolateSurvivors() {
        scenario.runFor(SECOND);
        return scenario.isolateNodes("s3n1", "s4n1");
    }

    private void forceRecovery(Runnable reconnect) {
        scenario.forceRecoveryWithout(reconnect, "s1n1", "s2n1");
    }

    private Losses readLosses() {
        return ((Response.Audit) scenario.executeRequest("s3n2", new GetAudit(true))).losses();
    }

    private Response.Transfer findTransfer(CreateTransfer request) {
        return scenario.executeTransfer("s3n2", new FindTransfer(request.account(), request.key(), true));
    }

    private void assertBalanceChanges(long expectedOnRolledBackShard, long expectedOnIntactShard) {
        assertThat(List.of(scenario.getBalance("s3n2", rolledBack), scenario.getBalance("s3n2", intact)))
                .containsExactly(
                        Scenario.OPENING_BALANCE + expectedOnRolledBackShard,
                        Scenario.OPENING_BALANCE + expectedOnIntactShard);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void completesCreditedTransferWhoseRepeatedVerdictPrecedesTheReconciliation(boolean changesOwner) {
        ApprovalEndpoint endpoint = scenario.cluster.getApprovalEndpoint();
        CreateTransfer request = startApprovingTransfer();
        Runnable reconnect = isolateSurvivors();
        approveTransfer(request);
        endpoint.setPolicy(_ -> ApprovalBatch.Verdict.APPROVED);

        Runnable reconnectPayeeShard = recoverWithoutIntactShards(reconnect);
        if (changesOwner) {
            SimulatedNode owner = scenario.cluster.getLastLeader(0);
            owner.crashProcess();
            scenario.runFor(SECOND);
            owner.startProcess();
        }
        scenario.runFor(30 * SECOND);
        reconnectPayeeShard.run();

        assertThat(readLosses().count()).isZero();
        assertThat(findTransfer(request).state()).isEqualTo(TransferState.COMPLETED);
        assertThat(scenario.getBalance("s3n2", request.account())).isEqualTo(Scenario.OPENING_BALANCE - 30);
    }

    @Test
    void delaysFreezeThatWouldCompensateACreditedTransfer() {
        CreateTransfer request = startApprovingTransfer();
        Runnable reconnect = isolateSurvivors();
        approveTransfer(request);

        Runnable reconnectPayeeShard = recoverWithoutIntactShards(reconnect);
        assertThat(scenario.executeRequest("s3n1", createFreeze(rolledBack))).isInstanceOf(Response.Account.class);
        scenario.awaitResponse(scenario.submitRequest("s3n1", createFreeze(request.account())));
        reconnectPayeeShard.run();

        assertThat(readLosses().count()).isZero();
        assertThat(findTransfer(request).state()).isEqualTo(TransferState.COMPLETED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void delaysDecisionOnAHoldWhoseAcceptanceWasLost(boolean releasesAllHolds) {
        scenario.executeRequest("s1n1", new PutParticipant("bank", Patch.ofAbsent(), "secret"));
        CreateTransfer request =
                attestPayee(scenario.createHold(scenario.createAccount(0, "bank"), intact, 400, 600_000));
        Response.Transfer hold = scenario.executeTransfer("s1n2", request);
        Runnable reconnect = isolateSurvivors();
        scenario.executeTransfer("s1n2", new AcceptHold(hold.id(), 300));

        Runnable reconnectPayeeShard = recoverWithoutIntactShards(reconnect);
        scenario.awaitResponse(scenario.submitRequest(
                "s3n1", releasesAllHolds ? new ReleaseHolds(0, "bank", 1) : new RejectHold(hold.id(), null)));
        reconnectPayeeShard.run();

        assertThat(readLosses().count()).isZero();
        assertThat(findTransfer(request).capturedAmount()).isEqualTo(300);
    }

    @Test
    void declinesNoRetryOfAMissingDebitBeforeTheReconciliation() {
        CreateTransfer request = createTransfer(rolledBack, intact, 2 * Scenario.OPENING_BALANCE);
        var deposit = new Deposit(rolledBack, "deposit", Scenario.OPENING_BALANCE);
        Runnable reconnect = isolateSurvivors();
        scenario.executeTransfer("s1n2", deposit);
        scenario.executeTransfer("s1n2", request);

        Runnable reconnectPayeeShard = recoverWithoutIntactShards(reconnect);
        scenario.executeTransfer("s3n1", deposit);
        scenario.executeTransfer("s3n1", new Withdraw(rolledBack, "withdrawal", 1));
        scenario.awaitResponse(scenario.submitRequest("s3n1", request));
        reconnectPayeeShard.run();
        scenario.executeTransfer("s3n1", new Deposit(rolledBack, "second", 1));

        assertThat(scenario.executeTransfer("s3n2", request).state()).isEqualTo(TransferState.COMPLETED);
        assertThat(readLosses().count()).isZero();
    }

    @Test
    void expiresHoldsThatDoNotDependOnTheUnreachableShard() {
        scenario.executeTransfer("s1n2", scenario.createHold(rolledBack, intact, 400, 30_000));
        CreateTransfer request = scenario.createHold(rolledBack, scenario.createAccount(1), 30, 5_000);
        scenario.executeTransfer("s1n2", request);

        recoverWithoutIntactShards(isolateSurvivors());
        scenario.runFor(2 * SECOND);

        assertThat(scenario.executeTransfer("s3n1", new FindTransfer(rolledBack, request.key(), true))
                        .reason())
                .isEqualTo(Reason.EXPIRED);
    }

    @Test
    void refusesOtherRefundsUntilTheRefundThatLostItsDebitIsRetried() {
        Response.Transfer original = scenario.executeTransfer("s1n2", createTransfer(intact, rolledBack, 500));
        Runnable reconnect = isolateSurvivors();
        scenario.executeTransfer("s1n2", createRefund("s1n2", original, "lost", 400));
        forceRecovery(reconnect);
        assertThat(readLosses().count()).isOne();

        assertThat(scenario.awaitError(scenario.submitRequest("s3n2", createRefund("s3n2", original, "other", 400))))
                .isEqualTo(ErrorCode.INVALID_STATE);
        Response.Transfer later = scenario.executeTransfer("s3n2", createTransfer(intact, rolledBack, 600));
        scenario.executeTransfer("s3n2", createRefund("s3n2", later, "later", 600));

        scenario.executeTransfer("s3n2", createRefund("s3n2", original, "lost", 400));
        assertThat(scenario.executeTransfer("s3n2", createRefund("s3n2", original, "other", 400))
                        .reason())
                .isEqualTo(Reason.REFUND_EXCEEDS_CAPTURED);
        scenario.executeTransfer("s3n2", createRefund("s3n2", original, "rest", 100));
        assertBalanceChanges(0, 0);
    }

    @Test
    void delaysRefundUntilItsShardHasReconciledWithThePayees() {
        Response.Transfer original = scenario.executeTransfer("s1n2", createTransfer(intact, rolledBack, 500));
        Runnable reconnect = isolateSurvivors();
        scenario.executeTransfer("s1n2", createRefund("s1n2", original, "lost", 500));
        Runnable reconnectPayeeShard = recoverWithoutIntactShards(reconnect);

        // The original's shard can resume its channels first, and then reports the new generation.
        var total = (Response.RefundTotal) scenario.executeRequest(
                "s3n1",
                GetRefundTotal.of(original, scenario.getStatus("s3n1", 0).epoch()));
        scenario.submitRequest("s3n1", createRefund(original, total, "other", 500));
        scenario.runFor(100 * Nanos.MILLISECOND);
        reconnectPayeeShard.run();

        readLosses();
        scenario.runFor(10 * SECOND);
        assertBalanceChanges(500, 0);
    }

    @Test
    void releasesHoldsAfterARebootWhileThePayeesShardIsUnreachable() {
        createHoldToIntactShard();
        rebootWithoutIntactShards();

        scenario.runFor(10 * SECOND);

        assertThat(scenario.getBalance("s3n1", rolledBack)).isEqualTo(Scenario.OPENING_BALANCE);
    }

    @Test
    void freezesAnAccountAfterARebootWhileThePayeesShardIsUnreachable() {
        CreateTransfer request = startApprovingTransfer();
        rebootWithoutIntactShards();

        scenario.runFor(5 * SECOND);

        assertThat(scenario.executeRequest("s3n1", createFreeze(request.account())))
                .isInstanceOf(Response.Account.class);
    }

    @Test
    void answersTheRetryOfACompletedTransferWhileThePayeesShardIsUnreachable() {
        CreateTransfer request = createTransfer(rolledBack, intact, 30);
        Response.Transfer original = scenario.executeTransfer("s1n2", request);
        recoverWithoutIntactShards(isolateSurvivors());

        assertThat(scenario.executeTransfer("s3n1", request).id()).isEqualTo(original.id());
    }

    @Test
    void completesCreditedTransferAfterAForcedRecoveryAndAReboot() {
        CreateTransfer request = startApprovingTransfer();
        Runnable reconnect = isolateSurvivors();
        approveTransfer(request);
        Runnable reconnectPayeeShard = recoverWithoutIntactShards(reconnect);
        scenario.getNode("s1n1").startProcess();
        scenario.runFor(10 * SECOND);

        rebootNodes("s1n1", "s3n1", "s4n1", "s5n1");
        scenario.runFor(10 * SECOND);
        reconnectPayeeShard.run();

        assertThat(readLosses().count()).isZero();
        assertThat(findTransfer(request).state()).isEqualTo(TransferState.COMPLETED);
    }

    @Test
    void releasesOtherHoldsAfterAForcedRecoveryWhileOneWaitsForAnUnreachableShard() {
        createHoldToIntactShard();
        long payer = scenario.createAccount(0);
        scenario.executeTransfer("s1n2", scenario.createHold(payer, rolledBack, 400, 6_000));
        recoverWithoutIntactShards(isolateSurvivors());

        scenario.runFor(30 * SECOND);

        assertThat(scenario.getBalance("s3n1", payer)).isEqualTo(Scenario.OPENING_BALANCE);
    }

    @Test
    void reportsTheDeadlineOfAHoldThatWaitsForAnUnreachableShard() {
        Response.Transfer hold =
                scenario.executeTransfer("s1n2", attestPayee(scenario.createHold(rolledBack, intact, 400, 5_000)));
        recoverWithoutIntactShards(isolateSurvivors());

        scenario.runFor(30 * SECOND);

        assertThat(SagaStatistics.of(scenario.getStatus("s3n1", hold.id().shard()))
                        .nextDeadlineMillis())
                .isEqualTo(hold.deadlineMillis());
    }

    private void createHoldToIntactShard() {
        scenario.executeTransfer("s1n2", attestPayee(scenario.createHold(rolledBack, intact, 400, 5_000)));
        assertThat(scenario.getBalance("s3n1", rolledBack)).isLessThan(Scenario.OPENING_BALANCE);
    }

    /** One site stays away, so the rebooted nodes start a generation without an operator. */
    private void rebootWithoutIntactShards() {
        scenario.runFor(SECOND);
        scenario.isolateNodes("s1n2", "s2n2", "s3n2", "s4n2", "s5n2");
        scenario.getNode("s5n1").crashProcess();
        rebootNodes("s1n1", "s2n1", "s3n1", "s4n1");
    }

    private void rebootNodes(String... names) {
        long previousEpoch = scenario.getStatus("s3n1", 0).epoch();
        scenario.getNodes(names).forEach(SimulatedNode::losePower);
        scenario.runFor(SECOND);
        scenario.getNodes(names).forEach(SimulatedNode::startProcess);
        scenario.runFor(SECOND);
        scenario.runUntil(
                () -> Generations.startsGeneration(
                        previousEpoch, scenario.getStatus("s3n1", 0).epoch()),
                Scenario.TIMEOUT_NANOS);
    }

    private CreateRefund createRefund(String node, Response.Transfer original, String key, long amount) {
        var read = (Response.RefundOriginal) scenario.executeRequest(node, new GetRefundOriginal(original.id(), true));
        var total = (Response.RefundTotal)
                scenario.executeRequest(node, GetRefundTotal.of(original, read.payeeGeneration()));
        return createRefund(original, total, key, amount);
    }

    private static CreateRefund createRefund(
            Response.Transfer original, Response.RefundTotal total, String key, long amount) {
        return new CreateRefund(
                original.payee(),
                key,
                original.payer(),
                amount,
                original.id(),
                original.capturedAmount(),
                original.steps().getLast().timeMillis(),
                total,
                null,
                25_000);
    }

    private static UpdateAccount createFreeze(long account) {
        return new UpdateAccount(account, AccountStatus.FROZEN, null, UpdateAccount.ANY_VERSION);
    }

    private CreateTransfer startApprovingTransfer() {
        scenario.cluster.getApprovalEndpoint().setPolicy(_ -> ApprovalBatch.Verdict.PENDING);
        scenario.executeRequest("s1n1", new PutParticipant("bank", Patch.of(ApprovalEndpoint.URL), "secret"));
        CreateTransfer request = attestPayee(new CreateTransfer(
                scenario.createAccount(0, "bank"), "approving", intact, 30, 7_000, null, false, true));
        scenario.submitRequest("s1n1", request);
        return request;
    }

    private void approveTransfer(CreateTransfer request) {
        ApprovalBatch.Line call =
                scenario.cluster.getApprovalEndpoint().getCalls().getLast();
        scenario.executeRequest(
                "s1n2", new SubmitVerdict(call.task().id(), ApprovalRole.PAYER, true, call.epoch(), null));
        assertThat(scenario.executeTransfer("s1n2", request).state()).isEqualTo(TransferState.COMPLETED);
    }

    /** Returns once shard 0 has an owner again, with the action that lets it reach the shards of the second nodes. */
    private Runnable recoverWithoutIntactShards(Runnable reconnectSurvivors) {
        forceRecovery(reconnectSurvivors);
        return scenario.isolateSecondNodesBeforeReconciliation();
    }
}
