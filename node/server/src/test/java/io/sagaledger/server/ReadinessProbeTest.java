package io.sagaledger.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.NodeIds;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ReadinessProbeTest {
    /** Exceeds the time in which a node notices an unavailable shard, plus the grace period of readiness. */
    private static final Duration OBSERVATION_DURATION = Duration.ofSeconds(9);

    @Test
    void healthyNodesStayReadyWhileShardsAreUnavailable(@TempDir Path directory) throws Exception {
        List<Integer> lostNodes = parseNodes("s1n1", "s2n1", "s3n1");
        List<Integer> unaffectedNodes = parseNodes("s1n2", "s2n2", "s3n2", "s4n2", "s5n2");
        try (var cluster = new InProcessCluster(directory, 2)) {
            cluster.startAllNodes();

            lostNodes.forEach(cluster::crashNode);
            Thread.sleep(OBSERVATION_DURATION);
            for (int node : unaffectedNodes) {
                assertThat(sendProbe(cluster, node, "")).as("node=%d", node).isEqualTo(200);
                assertThat(sendProbe(cluster, node, "?caught_up=true")).isEqualTo(503);
            }
            assertThat(sendProbe(cluster, NodeIds.parse("s4n1"), ""))
                    .as("node without a majority")
                    .isEqualTo(503);

            // Three empty disks block the recovery of the shards that s4n1 and s5n1 host, the control shard included.
            for (int node : lostNodes) {
                Path dataDirectory = cluster.getConfig(node).dataDirectory();
                Files.move(dataDirectory, dataDirectory.resolveSibling("lost-data"));
                Files.createDirectory(dataDirectory);
                cluster.startNode(node);
            }
            Thread.sleep(OBSERVATION_DURATION);
            for (int node : parseNodes("s4n1", "s5n1", "s1n2", "s4n2")) {
                cluster.waitUntil(() -> sendProbe(cluster, node, "") == 200);
                assertThat(sendProbe(cluster, node, "?caught_up=true")).isEqualTo(503);
            }
            assertThat(sendProbe(cluster, lostNodes.getFirst(), ""))
                    .as("node that knows no token")
                    .isEqualTo(503);
        }
    }

    private static int sendProbe(InProcessCluster cluster, int node, String query) throws Exception {
        return cluster.sendRequest(node, "GET", "/readyz" + query, "").statusCode();
    }

    private static List<Integer> parseNodes(String... names) {
        return Stream.of(names).map(NodeIds::parse).toList();
    }
}
