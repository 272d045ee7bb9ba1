package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.account.ListEntries;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.ShardCapacity;
import io.sagaledger.simulator.cluster.NodeProcess;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.history.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Faults that leave a node connected. The payer's shard is on node 1 of each site and the payee's on node 2. Site 1 leads both. */
class LocalFaultScenarioTest {
    private final Scenario scenario = new Scenario(1, Scenario.TWO_NODES_PER_SITE);
    private final long payer = scenario.createAccount(0);
    private final long payee = scenario.createAccount(5);

    @AfterEach
    void checkHistory() {
        scenario.cluster.getNodes().stream()
                .map(SimulatedNode::findProcess)
                .filter(Objects::nonNull)
                .forEach(process -> process.getLogMemory().recordUsage(0));
        scenario.close();
    }

    @Test
    void failsOverEveryReadOfANodeWhoseReadsHang() {
        scenario.getNode("s3n1").findProcess().getReadThreads().suspendTasks();

        List<Operation> reads = Stream.generate(this::submitRead).limit(100).toList();
        scenario.runFor(8 * SECOND);
        assertThat(reads)
                .map(Operation::getResponse)
                .doesNotContainNull()
                .hasOnlyElementsOfType(Response.EntryPage.class);

        Operation laterRead = submitRead();
        scenario.runFor(SECOND);
        assertThat(laterRead.getResponse()).isInstanceOf(Response.EntryPage.class);
    }

    @Test
    void answersRetriesAtOtherSitesWhileTheOwnersReadsFail() {
        CreateTransfer transfer = scenario.createTransfer(payer, payee, 1);
        Response.Transfer original = scenario.executeTransfer("s3n1", transfer);
        executeTransfers(200);
        scenario.runFor(SECOND);
        scenario.getNode("s1n1").getDisk().setReadsFail(true);

        Operation retry = scenario.submitRequest("s3n1", transfer);
        scenario.runFor(4 * SECOND);

        assertThat(retry.getResponse()).isEqualTo(original);
        assertThat(scenario.getStatus("s1n1", 0).ownerSite()).isPositive();
    }

    @Test
    void movesTheShardOfAnOwnerWhoseReadsFailSlowly() {
        CreateTransfer transfer = scenario.createTransfer(payer, payee, 1);
        Response.Transfer original = scenario.executeTransfer("s3n1", transfer);
        executeTransfers(200);
        scenario.runFor(SECOND);
        scenario.getNode("s1n1").getDisk().setReadsFail(true);
        var readThreads = scenario.getNode("s1n1").findProcess().getReadThreads();

        Operation retry = scenario.submitRequest("s3n1", transfer);
        for (int readIndex = 0; readIndex < 5; readIndex++) {
            readThreads.suspendTasks();
            scenario.runFor(SECOND);
            readThreads.resumeTasks();
            scenario.runFor(SECOND / 100);
        }

        assertThat(retry.getResponse()).isEqualTo(original);
        assertThat(scenario.getStatus("s1n1", 0).ownerSite()).isPositive();
    }

    @Test
    void refusesNoTransferOfOtherSitesWhileTheOwnersLogMemoryIsFull() {
        fillLogMemory("s1n1");

        List<Response> responses = sendTransfers(6 * SECOND);

        assertThat(responses).hasOnlyElementsOfType(Response.Transfer.class);
        assertThat(scenario.getStatus("s1n1", 0).ownerSite()).isPositive();
    }

    @Test
    void keepsTheOwnerAndRefusesTransfersWhileTheLogMemoryOfAllSitesIsFull() {
        long epoch = scenario.getStatus("s3n1", 0).epoch();
        fillLogMemory("s1n1");
        scenario.runFor(SECOND / 2);
        Stream.of("s2n1", "s3n1", "s4n1", "s5n1").forEach(this::fillLogMemory);

        List<Response> responses = sendTransfers(6 * SECOND);

        assertThat(responses.getLast()).extracting("code").isEqualTo(ErrorCode.OVERLOADED);
        assertThat(scenario.getStatus("s3n1", 0).epoch()).isEqualTo(epoch);
    }

    @Test
    void returningOwnerAcceptsTransfersToAShardThatItsSiteLacks() {
        scenario.getNode("s1n2").crashProcess();
        scenario.getNode("s1n1").pauseProcess();
        scenario.runFor(2 * SECOND);
        scenario.getNode("s1n1").resumeProcess();
        scenario.executeTransfer("s3n1", scenario.createTransfer(payee, payer, 1));
        scenario.runUntil(() -> scenario.getStatus("s3n1", 0).ownerSite() == 0, 30 * SECOND);

        assertThat(sendTransfers(SECOND)).hasOnlyElementsOfType(Response.Transfer.class);
    }

    @Test
    void ignoresOneFullDiskWhileTheReportOfAServingReplicaIsMissing() {
        scenario.getNode("s4n1").setFreeHistoryBytes(0);
        scenario.getNode("s1n1").crashProcess();
        scenario.runFor(2 * SECOND);
        scenario.getNode("s1n1").startProcess();
        scenario.runUntil(() -> scenario.getStatus("s2n1", 0).ownerSite() == 0, 30 * SECOND);
        Runnable reconnect = scenario.cutOneWay("s5n1", "s1n1");
        scenario.runFor(350 * MILLISECOND);
        reconnect.run();

        List<Response> responses = sendTransfers(6 * SECOND);
        scenario.getNode("s4n1").setFreeHistoryBytes(ShardCapacity.UNLIMITED_BYTES);

        assertThat(responses).hasOnlyElementsOfType(Response.Transfer.class);
    }

    @Test
    @ExpectedToFail(value = "K24", withExceptions = MultipleFailuresError.class)
    void refusesNoTransferWhileOneDiskIsFullAndAnotherSiteIsAway() {
        scenario.getNode("s4n1").setFreeHistoryBytes(0);
        scenario.getNode("s5n1").crashProcess();

        List<Response> responses = sendTransfers(5 * SECOND);
        scenario.getNode("s4n1").setFreeHistoryBytes(ShardCapacity.UNLIMITED_BYTES);

        assertAll(() -> assertThat(responses).hasOnlyElementsOfType(Response.Transfer.class));
    }

    private void executeTransfers(int count) {
        scenario.client.executeAll(
                scenario.getNode("s3n1"),
                Stream.generate(() -> scenario.createTransfer(payer, payee, 1))
                        .limit(count)
                        .toList(),
                Response.Transfer.class);
    }

    /** Has the effect of a disk that is too slow for the checkpoints, until the test ends. */
    private void fillLogMemory(String node) {
        NodeProcess process = scenario.getNode(node).findProcess();
        process.getWriteThreads().suspendTasks();
        process.getLogMemory().recordUsage(2 * ShardCapacity.UNLIMITED_BYTES);
    }

    private Operation submitRead() {
        return scenario.submitRequest("s3n1", new ListEntries(payer, 10, 0, false));
    }

    /** Sends 20 transfers per second to s3n1, without retries. */
    private List<Response> sendTransfers(long durationNanos) {
        long intervalNanos = SECOND / 20;
        List<Operation> operations = new ArrayList<>();
        while (operations.size() * intervalNanos < durationNanos) {
            operations.add(scenario.submitRequest("s3n1", scenario.createTransfer(payer, payee, 1)));
            scenario.runFor(intervalNanos);
        }
        return operations.stream().map(scenario::awaitResponse).toList();
    }
}
