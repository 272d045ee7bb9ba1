package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.model.Metadata;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.operation.settings.CreateToken;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.history.Operation;
import io.sagaledger.simulator.network.Link;
import io.sagaledger.simulator.network.SimulatedNetwork;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The load ignores latency, and a simulated node has no admission controller, so the backlog of a full link grows for the whole test. */
class BandwidthScenarioTest {
    private static final int MEASURED_SECONDS = 5;

    private final Scenario scenario = new Scenario(3);
    private final SimulatedNetwork network = scenario.cluster.getNetwork();
    private final List<Integer> nodes = SimulatedCluster.getIds(scenario.cluster.getNodes());
    private final List<Link> links = Link.listOneWay(nodes, nodes).stream()
            .filter(link -> link.source() != link.destination())
            .toList();

    @AfterEach
    void checkHistory() {
        scenario.close();
    }

    @Test
    void keepsOwnersAndFinishesEveryTransferWhenLinksCarryAFractionOfTheLoad() {
        var load = new FixedRateLoad(scenario, "s1n1", "s2n1", "s3n1", "s4n1", "s5n1");
        long neededBytesPerSecond = measureBytesPerSecond();
        List<Long> epochs = listEpochs();

        network.limitBandwidth(links, neededBytesPerSecond / 4);
        scenario.runFor(10 * SECOND);
        load.awaitAllCompleted();

        assertThat(load.takeMaxLatencyNanos()).isGreaterThan(2 * SECOND);
        assertThat(listEpochs()).isEqualTo(epochs);
    }

    @ParameterizedTest
    @ValueSource(strings = {"s2n1", "s2n1 s5n1"})
    void movesShardsAwayFromSitesWhoseLinksAloneAreFull(String limitedNames) {
        var load = new FixedRateLoad(scenario, "s1n1", "s3n1", "s4n1");
        long neededBytesPerSecond = measureBytesPerSecond();

        network.limitBandwidth(
                scenario.cluster.listBoundaryLinks(scenario.getNodes(limitedNames.split(" "))),
                neededBytesPerSecond / 10);
        scenario.runFor(20 * SECOND);
        load.takeMaxLatencyNanos();
        int resultCount = load.getResults().size();
        scenario.runFor(10 * SECOND);

        assertThat(load.getResults().size() - resultCount).isBetween(950, 1_050);
        assertThat(load.takeMaxLatencyNanos()).isLessThan(SECOND);
        load.awaitAllCompleted();
    }

    @Test
    void servesOtherTransfersDuringABurstOfLargeTransfers() {
        var load = new FixedRateLoad(scenario, "s3n1");
        long payer = scenario.createAccount(0);
        long payee = scenario.createAccount(1);
        network.limitBandwidth(links, 125_000);
        scenario.runFor(2 * SECOND);
        load.takeMaxLatencyNanos();
        var attributes = TransferAttributes.of(Metadata.of(Map.of("text", "x".repeat(2_000))), false);

        List<Operation> burst = IntStream.range(0, 350)
                .mapToObj(index -> scenario.submitRequest(
                        "s1n1",
                        new CreateTransfer(payer, PackedKey.of("large-" + index), payee, 1, 25_000, null, false, true)
                                .withOptions(null, attributes)))
                .toList();

        assertThat(burst).map(scenario::awaitResponse).hasOnlyElementsOfType(Response.Transfer.class);
        load.awaitAllCompleted();
        assertThat(load.takeMaxLatencyNanos()).isLessThan(2 * SECOND);
    }

    @Test
    @ExpectedToFail(value = "K22", withExceptions = MultipleFailuresError.class)
    void servesOtherTransfersWhileOneParticipantFillsAllLinks() {
        var load = new FixedRateLoad(scenario, "s3n1");
        scenario.executeRequest("s1n1", new PutParticipant("flood", Patch.ofAbsent(), "secret"));
        var token = new CreateToken("flood", "flood-hash");
        Principal flooder =
                token.getPrincipal(((Response.SettingsExcerpt) scenario.executeRequest("s1n1", token)).excerpt());
        List<Long> payers = IntStream.range(0, 5)
                .mapToObj(shard -> scenario.createAccount(shard, "flood"))
                .toList();
        network.limitBandwidth(links, 62_500);
        scenario.runFor(2 * SECOND);
        assertThat(load.takeMaxLatencyNanos()).isLessThan(SECOND);
        var attributes = TransferAttributes.of(Metadata.of(Map.of("text", "x".repeat(2_000))), false);
        int ratePerSecond = 200;
        for (int index = 0; index < 3 * ratePerSecond; index++) {
            var transfer = new CreateTransfer(
                            payers.get(index % 5),
                            PackedKey.of("large-" + index),
                            payers.get((index + 1) % 5),
                            1,
                            25_000,
                            null,
                            false,
                            true)
                    .withOptions(null, attributes);
            scenario.client.submitRequest(scenario.cluster.getNodes().get(index / 5 % 5), flooder, transfer, _ -> {});
            scenario.runFor(SECOND / ratePerSecond);
        }
        load.awaitAllCompleted();
        long maxLatencyNanos = load.takeMaxLatencyNanos();
        assertAll(() -> assertThat(maxLatencyNanos).isLessThan(2 * SECOND));
    }

    /** Returns the mean traffic of a link. */
    private long measureBytesPerSecond() {
        long startBytes = countOfferedBytes();
        scenario.runFor(MEASURED_SECONDS * SECOND);
        return (countOfferedBytes() - startBytes) / links.size() / MEASURED_SECONDS;
    }

    private long countOfferedBytes() {
        return links.stream().mapToLong(network::getOfferedBytes).sum();
    }

    private List<Long> listEpochs() {
        return IntStream.range(0, 5)
                .mapToObj(shard -> scenario.getStatus("s1n1", shard).epoch())
                .toList();
    }
}
