package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.network.Link;
import io.sagaledger.simulator.network.SimulatedNetwork;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The load ignores latency, and a simulated node has no load shedder, so the backlog of a full link grows for the whole test. */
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
