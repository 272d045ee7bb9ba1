package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.Response;
import io.sagaledger.model.operation.account.ListEntries;
import io.sagaledger.replica.machine.ShardCapacity;
import io.sagaledger.simulator.history.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Faults that leave a node connected. The payer's shard is on node 1 of each site and the payee's on node 2. Site 1 leads both. */
class LocalFaultScenarioTest {
    private final Scenario scenario = new Scenario(1, Scenario.TWO_NODES_PER_SITE);
    private final long payer = scenario.createAccount(0);
    private final long payee = scenario.createAccount(5);

    @AfterEach
    void checkHistory() {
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
