package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Retention;
import io.sagaledger.model.TimeRange;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.history.ExportHistory;
import io.sagaledger.model.operation.settings.PutRetention;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The owner of an archived shard is away for longer than every retention period, and returns by a snapshot. */
class SnapshotRetentionScenarioTest {
    private static final int RETENTION_HOURS = 48;

    private final Scenario scenario = new Scenario(1);
    private final long payer = scenario.createAccount(0);
    private final long payee = scenario.createAccount(1);

    private List<CreateTransfer> createRequests() {
        return Stream.generate(() -> scenario.createTransfer(payer, payee, 1))
                .limit(500)
                .toList();
    }

    private List<Response.Transfer> executeAll(String node, List<? extends Request> requests) {
        return scenario.client.executeAll(scenario.getNode(node), requests, Response.Transfer.class);
    }

    @Test
    void expiresOnlyWhatIsOlderThanTheRetention() {
        scenario.cluster.getNodes().forEach(SimulatedNode::enableProductionStorage);
        scenario.cluster.getNodes().forEach(SimulatedNode::crashProcess);
        scenario.healCluster();
        scenario.executeRequest(
                "s1n1",
                new PutRetention(0, 0, Patch.of(RETENTION_HOURS), Patch.of("file:///archive"), Retention.DEFAULT));
        Response.Transfer expired = executeAll("s1n1", createRequests()).getFirst();
        scenario.runFor(30 * SECOND);
        SimulatedNode absent = scenario.getNode("s1n1");
        absent.crashProcess();
        scenario.cluster
                .getScheduler()
                .skipWallTime(Duration.ofHours(RETENTION_HOURS + 2).toMillis());
        scenario.runFor(10 * SECOND);

        List<CreateTransfer> requests = createRequests();
        List<Response.Transfer> recent = executeAll("s3n1", requests);
        scenario.runFor(30 * SECOND);
        absent.startProcess();
        scenario.runUntil(() -> scenario.cluster.getLastLeader(0) == absent, 120 * SECOND);
        scenario.runFor(60 * SECOND);

        for (String node : List.of("s1n1", "s3n1")) {
            assertThat(exportTransferIds(node, recent.getFirst()))
                    .containsAll(recent.stream().map(Response.Transfer::id).toList());
            assertThat(executeAll(node, requests)).isEqualTo(recent);
            assertThat(scenario.awaitError(scenario.submitRequest(node, new GetTransfer(expired.id(), true))))
                    .isEqualTo(ErrorCode.TRANSFER_NOT_FOUND);
        }
    }

    private List<TransferId> exportTransferIds(String node, Response.Transfer first) {
        var range = new TimeRange(first.steps().getFirst().timeMillis() - 5_000, TimeRange.ALL.toMillis());
        var page = (Response.ExportPage) scenario.executeRequest(
                node, new ExportHistory(0, ExportHistory.Content.TRANSFERS, range, null, 0, 1_000, null, true));
        return page.transfers().stream().map(row -> row.transfer().id()).toList();
    }
}
