package io.sagaledger.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.NodeIds;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
    private static final Set<Integer> NODES = IntStream.range(0, 10).boxed().collect(Collectors.toSet());
    private static final int NEIGHBOR = NodeIds.parse("s1n2");
    private static final Duration DELAY = PlacementAgent.TICK_INTERVAL.multipliedBy(100);

    private final FailureDetector detector = new FailureDetector(NodeIds.parse("s1n1"));

    @Test
    void reportsSilenceOnlyAfterTheDelay() {
        runTicks(100, "s2n1", "s3n1");
        assertThat(detector.isSilent(NEIGHBOR, DELAY)).isFalse();

        runTicks(2, "s2n1", "s3n1");
        assertThat(detector.isSilent(NEIGHBOR, DELAY)).isTrue();
    }

    @Test
    void acceptsReportOfPeerWithoutPassingItOn() {
        runTicks(200, "s2n1", "s3n1");
        detector.recordReport(List.of(NEIGHBOR));

        assertThat(detector.isSilent(NEIGHBOR, DELAY)).isFalse();
        assertThat(detector.listHeardNodes(0)).doesNotContain(NEIGHBOR);
    }

    @Test
    void countsNoSilenceWithoutMajority() {
        runTicks(200, "s2n1", "s2n2");
        runTicks(99, "s2n1", "s3n1");

        assertThat(detector.isSilent(NEIGHBOR, DELAY)).isFalse();
    }

    private void runTicks(int tickCount, String... heardNodes) {
        for (int tick = 0; tick < tickCount; tick++) {
            Stream.of(heardNodes).map(NodeIds::parse).forEach(detector::recordFrame);
            detector.onTick(NODES);
        }
    }
}
