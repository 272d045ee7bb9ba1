package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.Response;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.history.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that lack CPU time run in bursts. Each pause is shorter than the 500 ms after which a node has failed. */
class StarvationScenarioTest {
    private static final int STEP_MILLIS = 10;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Scenario scenario = new Scenario(1);
    private final List<Long> accounts =
            IntStream.range(0, 5).mapToObj(scenario::createAccount).toList();

    @AfterEach
    void checkHistory() {
        scenario.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void movesTheShardOfANodeThatRunsInShortBursts(boolean pausesWholeProcess) {
        var load = new FixedRateLoad(scenario, "s2n1", "s3n1");
        SimulatedNode node = scenario.getNode("s1n1");
        Runnable pause = pausesWholeProcess
                ? node::pauseProcess
                : node.findProcess().getThreads().getLast()::suspendTasks;

        for (int burst = 0; burst < 30; burst++) {
            pause.run();
            scenario.runFor(300 * MILLISECOND);
            node.resumeProcess();
            scenario.runFor(20 * MILLISECOND);
        }
        int ownerSite = scenario.getStatus("s3n1", 0).ownerSite();
        load.awaitAllCompleted();

        assertThat(ownerSite).isPositive();
    }

    @Test
    void movesTheShardsOfTwoNodesThatLackCpuTimeOneAfterTheOther() {
        var load = new FixedRateLoad(scenario, "s2n1", "s3n1");

        runInShortBursts("s5n1");
        assertThat(scenario.getStatus("s3n1", 4).ownerSite()).isBetween(0, 3);
        runInShortBursts("s5n1", "s1n1");
        List<Integer> ownerSites = IntStream.range(0, 5)
                .mapToObj(shard -> scenario.getStatus("s3n1", shard).ownerSite())
                .toList();

        load.awaitAllCompleted();
        assertThat(ownerSites).containsOnly(1, 2, 3);
    }

    @Test
    void movesNoShardWhileAllNodesPauseForLessThanALease() {
        List<Long> epochs = listEpochs();

        List<Response> responses = sendTransfersWhileAllNodesPause(400);

        assertThat(responses).hasOnlyElementsOfType(Response.Transfer.class);
        assertThat(listEpochs()).isEqualTo(epochs);
    }

    @Test
    void movesNoShardWhileAllNodesPauseForAboutALease() {
        List<Long> epochs = listEpochs();

        sendTransfersWhileAllNodesPause(500);

        assertThat(listEpochs()).isEqualTo(epochs);
    }

    /** Only some rounds fail, so one round would pass after any change that shifts the simulation's random choices. */
    @Test
    void failsNoRequestElsewhereWhenASiteIsCutOffWhileAllNodesPause() {
        List<Response> problems = new ArrayList<>();
        for (int round = 0; round < 20 && problems.isEmpty(); round++) {
            scenario.cluster.getScheduler().scheduleTask(20 * SECOND, scenario.isolateNodes("s1n1"));
            sendTransfersWhileAllNodesPause(500).stream()
                    .filter(Response.Problem.class::isInstance)
                    .forEach(problems::add);
        }

        assertThat(problems).isEmpty();
    }

    @Test
    void failsNoRequestElsewhereWhenASiteIsCutOffWhileThreeOthersLackCpuTime() {
        assertThat(countFailuresWhileThreeNodesLackCpuTime())
                .as("without a fault")
                .isZero();
        scenario.cluster.getScheduler().scheduleTask(10 * SECOND, scenario.isolateNodes("s1n1"));

        assertThat(countFailuresWhileThreeNodesLackCpuTime()).isZero();
    }

    /** For 15 s, s2 to s4 take turns to run for 20 ms in every 420 ms, while s2 to s5 get 50 transfers per second. */
    private long countFailuresWhileThreeNodesLackCpuTime() {
        List<SimulatedNode> nodes = scenario.getNodes("s2n1", "s3n1", "s4n1");
        List<Operation> operations = new ArrayList<>();
        nodes.forEach(SimulatedNode::pauseProcess);
        for (int step = 0; step < 750; step++) {
            SimulatedNode node = nodes.get(step / 7 % nodes.size());
            if (step % 7 == 0) {
                node.resumeProcess();
            } else if (step % 7 == 1) {
                node.pauseProcess();
            }
            operations.add(submitTransfer(step));
            scenario.runFor(20 * MILLISECOND);
        }
        nodes.forEach(SimulatedNode::resumeProcess);
        return operations.stream()
                .map(scenario::awaitResponse)
                .filter(Response.Problem.class::isInstance)
                .count();
    }

    private void runInShortBursts(String... nodeNames) {
        List<SimulatedNode> nodes = scenario.getNodes(nodeNames);
        for (int burst = 0; burst < 30; burst++) {
            nodes.forEach(SimulatedNode::pauseProcess);
            scenario.runFor(300 * MILLISECOND);
            nodes.forEach(SimulatedNode::resumeProcess);
            scenario.runFor(20 * MILLISECOND);
        }
    }

    /** For 30 s, each node alternately pauses and runs for less than {@code maxPhaseMillis}, while s2 to s5 get 50 transfers per second. */
    private List<Response> sendTransfersWhileAllNodesPause(int maxPhaseMillis) {
        List<SimulatedNode> nodes = scenario.cluster.getNodes();
        int[] phaseEndMillis = new int[nodes.size()];
        boolean[] paused = new boolean[nodes.size()];
        List<Operation> operations = new ArrayList<>();
        for (int elapsedMillis = 0; elapsedMillis < 30_000; elapsedMillis += STEP_MILLIS) {
            for (int index = 0; index < nodes.size(); index++) {
                if (elapsedMillis >= phaseEndMillis[index]) {
                    phaseEndMillis[index] = elapsedMillis + random.nextInt(STEP_MILLIS, maxPhaseMillis - STEP_MILLIS);
                    paused[index] = !paused[index];
                    if (paused[index]) {
                        nodes.get(index).pauseProcess();
                    } else {
                        nodes.get(index).resumeProcess();
                    }
                }
            }
            if (elapsedMillis % (2 * STEP_MILLIS) == 0) {
                operations.add(submitTransfer(operations.size()));
            }
            scenario.runFor(STEP_MILLIS * MILLISECOND);
        }
        nodes.forEach(SimulatedNode::resumeProcess);
        return operations.stream().map(scenario::awaitResponse).toList();
    }

    private Operation submitTransfer(int index) {
        return scenario.submitRequest(
                "s" + (2 + index % 4) + "n1",
                scenario.createTransfer(accounts.get(index % 5), accounts.get((index + 1) % 5), 1));
    }

    private List<Long> listEpochs() {
        return IntStream.range(0, 5)
                .mapToObj(shard -> scenario.getStatus("s3n1", shard).epoch())
                .toList();
    }
}
