package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.fault.ArchiveOutages;
import io.sagaledger.simulator.history.HistoryChecker;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each scenario starts with a transfer that only the archive has. */
class ArchiveScenarioTest {
    private final Scenario scenario = new Scenario(1);
    private final long payer = scenario.createAccount(0);
    private final long payee = scenario.createAccount(1);
    private final CreateTransfer request = scenario.createTransfer(payer, payee, 30);
    private final Response.Transfer original = scenario.executeTransfer("s1n1", request);

    @BeforeEach
    void archiveTransfer() {
        ArchiveOutages.enableArchive(scenario.cluster, scenario.client);
        fillSegment("s1n1");
    }

    /** Also waits for the upload, the release and a checkpoint. */
    private List<Response.Transfer> fillSegment(String node) {
        List<CreateTransfer> requests = Stream.generate(() -> scenario.createTransfer(payer, payee, 1))
                .limit(400)
                .toList();
        List<Response.Transfer> transfers =
                scenario.client.executeAll(scenario.getNode(node), requests, Response.Transfer.class);
        scenario.runFor(30 * SECOND);
        return transfers;
    }

    @Test
    void paysDuringAnOutageAndNeverRepeatsAnArchivedTransfer() {
        scenario.cluster.getArchive().setOutage(() -> true);

        assertThat(scenario.awaitError(scenario.submitRequest("s2n1", request)))
                .isEqualTo(ErrorCode.ARCHIVE_UNAVAILABLE);
        scenario.getNode("s1n1").losePower();
        fillSegment("s2n1");
        scenario.cluster.getNodes().forEach(SimulatedNode::losePower);
        scenario.healCluster();
        fillSegment("s1n1");
        assertThat(scenario.awaitError(scenario.submitRequest("s1n1", request)))
                .isEqualTo(ErrorCode.ARCHIVE_UNAVAILABLE);

        ArchiveOutages.stopOutages(scenario.cluster);
        assertThat(scenario.executeTransfer("s5n1", request)).isEqualTo(original);
        scenario.close();
    }

    @Test
    void readsTheNewGenerationWhereALostOneWasArchived() {
        Runnable reconnect = scenario.isolateNodes("s3n1", "s4n1");
        Response.Transfer lost = fillSegment("s1n1").getFirst();
        scenario.forceRecoveryWithout(reconnect, "s1n1", "s2n1");
        scenario.runFor(10 * SECOND);
        scenario.healCluster();
        List<Response.Transfer> replacements = fillSegment("s3n1");

        assertThat(scenario.executeTransfer("s5n1", request)).isEqualTo(original);
        assertThat(scenario.awaitError(scenario.submitRequest("s5n1", new GetTransfer(lost.id(), true))))
                .isEqualTo(ErrorCode.TRANSFER_NOT_FOUND);
        GetTransfer read = new GetTransfer(replacements.getFirst().id(), true);
        // Only the archive has the record. A successful read would put it in the node's cache.
        scenario.cluster.getArchive().setOutage(() -> true);
        assertThat(scenario.awaitError(scenario.submitRequest("s5n1", read))).isEqualTo(ErrorCode.ARCHIVE_UNAVAILABLE);
        ArchiveOutages.stopOutages(scenario.cluster);
        assertThat(scenario.executeTransfer("s5n1", read)).isEqualTo(replacements.getFirst());
        new HistoryChecker(scenario.cluster, scenario.client).checkLosses();
    }
}
