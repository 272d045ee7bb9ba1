package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.placement.recovery.RecoveryPlan;
import io.sagaledger.simulator.cluster.ClusterConfig;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.disk.SimulatedDisk;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The plan of a forced recovery, its interruptions, and the nodes that return. At first s1n1 and s2n1 are down with a deposit that the others lack. */
class RecoveryIdentityScenarioTest {
    private static final long LOST_AMOUNT = 100;

    private final Scenario scenario =
            new Scenario(5, new ClusterConfig(1, 2, 1, ClusterConfig.Delays.WAN, ClusterConfig.Capacities.DEFAULT));
    private final long account = scenario.createAccount(0);
    private int depositCount;

    RecoveryIdentityScenarioTest() {
        scenario.cluster.allowLostEntries();
        scenario.runFor(SECOND);
        crashNodes("s3n1", "s4n1");
        depositAmount("s1n1", LOST_AMOUNT);
        crashNodes("s1n1", "s2n1");
        scenario.getNode("s5n1").wipeDisk();
        startNodes("s3n1", "s4n1", "s5n1");
        scenario.runFor(6 * SECOND);
    }

    @Test
    void setsTheDataOfReturningNodesAside() {
        RecoveryPlan plan = scenario.forceRecovery("s5n1");
        depositAmount("s3n1", 7);

        checkBalanceAfterHealing(7);
        assertThat(plan.listOmittedNodes()).map(NodeIds::format).containsExactly("s1n1", "s2n1");
        assertThat(listSetAsideDirectories("s1n1"))
                .map(name -> name.replace("-" + plan.state().identity().generation() + "-1", ""))
                .containsExactly("set-aside-shard-0", "set-aside-shard-1", "set-aside-shard-2", "set-aside-wal");
        assertThat(listSetAsideDirectories("s3n1")).isEmpty();
    }

    @Test
    void setsNothingAsideOnAnEmptyNode() {
        scenario.forceRecovery("s5n1");
        scenario.getNode("s1n1").wipeDisk();

        checkBalanceAfterHealing(0);
        assertThat(listSetAsideDirectories("s1n1")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 5, 8, 11, 14, 17, 20, 23, 26, 29, 32})
    void finishesSettingDataAsideAfterAPowerLoss(int operationCount) {
        scenario.forceRecovery("s5n1");
        depositAmount("s3n1", 7);
        SimulatedNode returning = scenario.getNode("s1n1");
        Runnable reconnect = scenario.isolateNodes("s1n1");
        returning.startProcess();
        scenario.runFor(SECOND);

        returning.getDisk().setTrigger(operationCount, returning::losePower);
        reconnect.run();
        scenario.runFor(3 * SECOND);
        assertThat(returning.findProcess()).isNull();

        checkBalanceAfterHealing(7);
        assertThat(listSetAsideDirectories("s1n1")).hasSize(4);
    }

    @Test
    void keepsTheDataOfAReturningNodeWhileTheRecoveryIsPending() {
        scenario.forceRecovery("s5n1");
        crashNodes("s4n1");
        startNodes("s1n1");
        scenario.runFor(20 * SECOND);
        assertThat(listSetAsideDirectories("s1n1")).isEmpty();

        scenario.forceRecovery("s3n1");

        checkBalanceAfterHealing(LOST_AMOUNT);
    }

    @Test
    void refusesWithFewerThanThreeSitesAndHasNoLaterEffect() {
        crashNodes("s4n1");

        assertThatThrownBy(() -> scenario.planRecovery("s5n1"))
                .hasMessageContaining("nodes=[s1n1, s2n1, s4n1] do not take part");

        startNodes("s4n1");
        scenario.runFor(30 * SECOND);
        checkBalanceAfterHealing(LOST_AMOUNT);
    }

    @Test
    void refusesToOmitANodeThatRunsAndDoesNotAnswer() {
        blockWithSecondLostDisk();
        scenario.getNode("s1n1").findProcess().getPlacementThread().suspendTasks();

        assertThatThrownBy(() -> scenario.planRecovery("s5n1"))
                .hasMessageContaining("nodes=[s1n1] run but did not answer");
    }

    @Test
    void waitsForANodeThatIsBrieflySilent() {
        blockWithSecondLostDisk();
        Runnable reconnect = scenario.isolateNodes("s1n1");
        scenario.cluster.getScheduler().scheduleTask(4 * SECOND, reconnect);

        scenario.forceRecovery("s5n1");

        checkBalanceAfterHealing(LOST_AMOUNT);
    }

    @Test
    void changesNothingIfNoShardIsBlocked() {
        scenario.healCluster();

        CompletableFuture<Optional<RecoveryPlan>> result =
                scenario.getNode("s5n1").findProcess().forceRecovery();
        scenario.runFor(2 * SECOND);

        assertThat(result).isCompletedWithValue(Optional.empty());
    }

    @Test
    void startsOneRecoveryForConcurrentRequests() {
        List<CompletableFuture<Optional<RecoveryPlan>>> results = scenario.getNodes("s5n1", "s4n1", "s3n1").stream()
                .map(node -> node.findProcess().forceRecovery())
                .toList();

        depositAmount("s3n1", 7);

        assertThat(results).map(CompletableFuture::isCompletedExceptionally).containsExactly(true, true, false);
        checkBalanceAfterHealing(7);
    }

    /** The delay counts from the plan, which the others store after about 50 ms and the coordinator after 600 ms. */
    @ParameterizedTest
    @CsvSource({
        "s5n1,0",
        "s5n1,300",
        "s5n1,700",
        "s5n1,1000",
        "s5n1,1500",
        "s3n1,0",
        "s3n1,300",
        "s3n1,900",
        "s3n1,1200",
        "s3n1,1500"
    })
    void finishesOnRepetitionAfterAParticipantLostPower(String participant, int delayMillis) {
        scenario.planRecovery("s5n1");
        scenario.runFor(delayMillis * MILLISECOND);
        scenario.getNode(participant).losePower();
        startNodes(participant);
        scenario.runFor(10 * SECOND);

        var _ = scenario.getNode("s4n1").findProcess().forceRecovery();

        depositAmount("s3n1", 7);
        checkBalanceAfterHealing(7);
    }

    @Test
    void keepsTheLossStartOfAnInterruptedRecovery() {
        RecoveryPlan interrupted = scenario.planRecovery("s5n1");
        crashNodes("s3n1", "s4n1");
        scenario.runUntil(() -> Scenario.runsRecovery(scenario.getNode("s5n1"), interrupted), Scenario.TIMEOUT_NANOS);
        crashNodes("s5n1");
        startNodes("s1n1", "s2n1", "s3n1", "s4n1");
        depositAmount("s1n1", 7);
        startNodes("s5n1");
        scenario.runFor(6 * SECOND);

        RecoveryPlan repetition = scenario.forceRecovery("s5n1");

        assertThat(getEarliestLogEndMillis(repetition)).isGreaterThan(getEarliestLogEndMillis(interrupted));
        assertThat(scenario.getNode("s1n1").getStartupRecovery().lossStartMillis())
                .isEqualTo(getEarliestLogEndMillis(interrupted));
    }

    @Test
    void omitsTheLossStartOfAnEstablishedRecovery() {
        RecoveryPlan first = scenario.forceRecovery("s5n1");
        depositAmount("s3n1", 7);
        scenario.runFor(2 * SECOND);
        scenario.getNode("s5n1").wipeDisk();
        startNodes("s5n1");
        scenario.runFor(10 * SECOND);

        RecoveryPlan second = scenario.forceRecovery("s5n1");

        assertThat(second.state().identity().lossStartMillis())
                .isEqualTo(getEarliestLogEndMillis(second))
                .isGreaterThan(first.state().identity().lossStartMillis());
    }

    @Test
    void finishesWithoutRepetitionAfterARestartOfAllParticipants() {
        scenario.forceRecovery("s5n1");
        crashNodes("s3n1", "s4n1", "s5n1");
        scenario.runFor(60 * SECOND);
        startNodes("s3n1", "s4n1", "s5n1");

        depositAmount("s3n1", 7);
        checkBalanceAfterHealing(7);
    }

    @Test
    void ignoresAnOldPlanThatOnlyItsCoordinatorStored() {
        storePlanOnlyAtCoordinator();
        startNodes("s1n1", "s2n1");
        scenario.runFor(30 * SECOND);

        startNodes("s5n1");
        scenario.runFor(10 * SECOND);

        assertThat(scenario.getNode("s3n1").getStartupRecovery().id()).isZero();
        assertThat(scenario.getBalance("s3n1", account)).isEqualTo(Scenario.OPENING_BALANCE + LOST_AMOUNT);
        scenario.forceRecovery("s5n1");
        checkBalanceAfterHealing(LOST_AMOUNT);
    }

    @Test
    void replacesAPlanThatALaterRecoveryNeverSaw() {
        storePlanOnlyAtCoordinator();
        scenario.getNode("s2n1").wipeDisk();
        startNodes("s2n1");
        scenario.runFor(6 * SECOND);

        scenario.forceRecovery("s2n1");

        depositAmount("s3n1", 7);
        checkBalanceAfterHealing(7);
    }

    @Test
    void admitsANodeThatMissedTwoRecoveries() {
        scenario.forceRecovery("s5n1");
        depositAmount("s3n1", 7);
        scenario.runFor(SECOND);
        scenario.getNodes("s4n1", "s5n1").forEach(SimulatedNode::wipeDisk);
        startNodes("s4n1", "s5n1");
        scenario.runFor(7 * SECOND);

        RecoveryPlan second = scenario.forceRecovery("s4n1");

        assertThat(second.state().identity().ancestorIds()).hasSize(2);
        checkBalanceAfterHealing(7);
    }

    @Test
    void setsAsideAParticipantsCopyFromBeforeTheRecovery() {
        SimulatedDisk.Image image = scenario.getNode("s3n1").getDisk().takeImage();
        scenario.forceRecovery("s5n1");
        depositAmount("s3n1", 7);
        scenario.healCluster();

        scenario.getNode("s3n1").restoreDisk(image);

        checkBalanceAfterHealing(7);
        assertThat(listSetAsideDirectories("s3n1")).isNotEmpty();
    }

    @Test
    void changesNothingBetweenUnrelatedRecoveries() {
        scenario.forceRecovery("s5n1");
        depositAmount("s3n1", 7);
        scenario.runFor(SECOND);
        crashNodes("s3n1", "s4n1");
        scenario.getNode("s5n1").wipeDisk();
        startNodes("s1n1", "s2n1", "s5n1");
        scenario.runFor(6 * SECOND);
        scenario.forceRecovery("s5n1");
        depositAmount("s1n1", 20);

        startNodes("s3n1", "s4n1");
        scenario.runFor(20 * SECOND);

        assertThat(scenario.getBalance("s1n1", account)).isEqualTo(Scenario.OPENING_BALANCE + LOST_AMOUNT + 20);
        assertThat(List.of("s1n1", "s2n1", "s3n1", "s4n1"))
                .flatMap(this::listSetAsideDirectories)
                .isEmpty();
        assertThatThrownBy(() -> scenario.planRecovery("s3n1")).hasMessageContaining("unrelated forced recoveries");
    }

    @Test
    void startsFromTheSecondCopyOfADamagedRecoveryFile() {
        scenario.forceRecovery("s5n1");
        depositAmount("s3n1", 7);
        crashNodes("s3n1");

        assertThat(scenario.getNode("s3n1").flipRandomBit("recovery"::equals)).isPresent();

        checkBalanceAfterHealing(7);
        assertThat(listSetAsideDirectories("s3n1")).isEmpty();
    }

    @Test
    void refusesToStartWithoutTheRecoveryFilesOfItsWal() {
        scenario.forceRecovery("s5n1");
        depositAmount("s3n1", 7);
        crashNodes("s3n1");
        List.of("recovery", "recovery-copy")
                .forEach(name -> scenario.getNode("s3n1").flipRandomBit(name::equals));

        startNodes("s3n1");

        assertThatThrownBy(() -> scenario.runFor(SECOND)).hasMessageContaining("the WAL belongs to recovery_id=");
    }

    /** Leaves s1n1 with the only copy of the deposit, and s2n1 down. */
    private void blockWithSecondLostDisk() {
        scenario.getNodes("s4n1", "s5n1").forEach(SimulatedNode::wipeDisk);
        startNodes("s1n1", "s4n1", "s5n1");
        scenario.runFor(6 * SECOND);
    }

    /** Leaves s5n1 down. */
    private void storePlanOnlyAtCoordinator() {
        RecoveryPlan plan = scenario.planRecovery("s5n1");
        crashNodes("s3n1", "s4n1");
        scenario.runUntil(() -> Scenario.runsRecovery(scenario.getNode("s5n1"), plan), Scenario.TIMEOUT_NANOS);
        crashNodes("s5n1");
        scenario.runFor(SECOND);
        startNodes("s3n1", "s4n1");
    }

    private static long getEarliestLogEndMillis(RecoveryPlan plan) {
        return plan.sources().stream()
                .mapToLong(source -> source.last().timeMillis())
                .min()
                .orElseThrow();
    }

    private void depositAmount(String node, long amount) {
        scenario.executeTransfer(node, new Deposit(account, "deposit-" + ++depositCount, amount));
    }

    private void checkBalanceAfterHealing(long depositedAmount) {
        scenario.healCluster();
        for (SimulatedNode node : scenario.cluster.getNodes()) {
            assertThat(scenario.getBalance(node.toString(), account))
                    .as("balance at node=%s", node)
                    .isEqualTo(Scenario.OPENING_BALANCE + depositedAmount);
        }
    }

    private List<String> listSetAsideDirectories(String node) {
        return scenario.getNode(node).findProcess().listSetAsideDirectories();
    }

    private void crashNodes(String... names) {
        scenario.getNodes(names).forEach(SimulatedNode::crashProcess);
    }

    private void startNodes(String... names) {
        scenario.getNodes(names).forEach(SimulatedNode::startProcess);
    }
}
