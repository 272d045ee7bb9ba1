package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.engine.runtime.ApprovalBatch;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransactionIdState;
import io.sagaledger.model.TransactionIds;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.settings.CreateToken;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.simulator.cluster.ApprovalEndpoint;
import io.sagaledger.simulator.cluster.ClusterConfig;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.history.Operation;
import io.sagaledger.simulator.network.Link;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Bank north pays bank south more often than the cluster or south can carry. The smallest write window makes that rate low. */
class OverloadScenarioTest {
    private static final long TIMEOUT_MILLIS = 7_000;
    private static final ClusterConfig SMALL_WINDOWS = new ClusterConfig(
            1,
            5,
            1,
            ClusterConfig.Delays.WAN,
            new ClusterConfig.Capacities(1 << 20, 1 << 20, 1 << 20, 1 << 20, 10_000, 1));

    private Scenario scenario;
    private Principal north;
    private Principal south;
    private List<Long> payers;
    private long payee;
    private int keyCount;

    private void startCluster(ClusterConfig config, Patch<String> creditApprovalUrl) {
        scenario = new Scenario(4, config);
        scenario.executeRequest("s1n1", new PutParticipant("north", Patch.ofAbsent(), "secret"));
        scenario.executeRequest(
                "s1n1", new PutParticipant("south", Patch.ofAbsent(), Patch.ofAbsent(), "secret", creditApprovalUrl));
        north = createToken("north");
        south = createToken("south");
        payers = IntStream.range(0, 4)
                .mapToObj(shard -> scenario.createAccount(shard, "north"))
                .toList();
        payee = scenario.createAccount(1, "south");
        scenario.runFor(SECOND);
    }

    @AfterEach
    void checkHistory() {
        scenario.close();
    }

    @Test
    @ExpectedToFail(value = "F865", withExceptions = MultipleFailuresError.class)
    void refusesNoClaimOfAStartedPayment() {
        startCluster(SMALL_WINDOWS, Patch.ofAbsent());
        List<Operation> payments = new ArrayList<>();

        List<Integer> nodes = SimulatedCluster.getIds(scenario.cluster.getNodes());
        scenario.cluster
                .getNetwork()
                .limitBandwidth(
                        Link.listOneWay(nodes, nodes).stream()
                                .filter(link -> link.source() != link.destination())
                                .toList(),
                        30_000);

        // All claims meet at shard 4.
        for (int step = 0; step < 4_000; step++) {
            payments.add(submitPayment(payers.get(step % 4), createId(4), TransactionIdState.PRESENT));
            scenario.runFor(2 * MILLISECOND);
        }
        long uncheckedCount = payments.stream()
                .filter(payment -> scenario.awaitResponse(payment) instanceof Response.Problem problem
                        && problem.detail().contains("transaction_id could not be checked"))
                .count();

        assertAll(() -> assertThat(uncheckedCount).isZero());
    }

    @Test
    @ExpectedToFail(value = "F861", withExceptions = MultipleFailuresError.class)
    void refusesThePaymentsThatWouldExpireBehindEarlierApprovals() {
        startCluster(ClusterConfig.DEFAULT, Patch.of(ApprovalEndpoint.URL));
        SequencedMap<TransferId, ApprovalBatch.Line> undecidedLines = new LinkedHashMap<>();
        scenario.cluster.getApprovalEndpoint().setPolicy(line -> {
            undecidedLines.putIfAbsent(line.task().id(), line);
            return ApprovalBatch.Verdict.PENDING;
        });
        List<Operation> payments = new ArrayList<>();

        // South gets 20 payments per second, and decides 10 in their order.
        for (int step = 0; step < 600; step++) {
            payments.add(submitPayment(payers.getFirst(), "key-" + ++keyCount, TransactionIdState.NONE));
            if (step % 2 == 0) {
                approveOldestLine(undecidedLines);
            }
            scenario.runFor(50 * MILLISECOND);
        }
        // These have met a backlog of several seconds, and have ended while south was still deciding.
        Map<String, Long> outcomes = countOutcomes(payments.subList(300, 400));

        assertAll(() -> assertThat(outcomes.keySet()).isSubsetOf("COMPLETED", "OVERLOADED"));
    }

    private void approveOldestLine(SequencedMap<TransferId, ApprovalBatch.Line> undecidedLines) {
        if (!undecidedLines.isEmpty()) {
            ApprovalBatch.Line line = undecidedLines.pollFirstEntry().getValue();
            scenario.client.submitRequest(
                    scenario.getNode("s1n1"),
                    south,
                    new SubmitVerdict(line.task().id(), line.task().role(), true, line.epoch(), null),
                    _ -> {});
        }
    }

    private Map<String, Long> countOutcomes(List<Operation> payments) {
        return payments.stream()
                .map(scenario::awaitResponse)
                .map(response -> response instanceof Response.Transfer transfer
                        ? transfer.state().name()
                        : ((Response.Problem) response).code().name())
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
    }

    private Principal createToken(String participant) {
        return ((Response.SettingsExcerpt) scenario.executeRequest("s1n1", new CreateToken(participant, participant)))
                .excerpt()
                .tokens()
                .get(participant);
    }

    private Operation submitPayment(long payer, String key, TransactionIdState idState) {
        CreateTransfer payment = new CreateTransfer(payer, key, payee, 1, TIMEOUT_MILLIS, null, false, true)
                .withOptions(null, TransferAttributes.NONE.withTransactionIdState(idState));
        return scenario.client.submitRequest(scenario.getNode("s1n1"), north, payment, _ -> {});
    }

    private String createId(int claimShard) {
        return Stream.generate(() -> "TX-" + ++keyCount)
                .filter(id -> TransactionIds.getClaimShard(
                                PackedKey.of(id), scenario.cluster.getTopology().sharding())
                        == claimShard)
                .findFirst()
                .orElseThrow();
    }
}
