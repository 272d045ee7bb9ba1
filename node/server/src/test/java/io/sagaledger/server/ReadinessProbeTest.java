package io.sagaledger.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.placement.ClusterMap;
import io.sagaledger.server.health.HealthMonitor;
import io.sagaledger.server.placement.Membership;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

    /** An empty node is in this state from its first cluster map until it has opened its replicas. */
    @Test
    void nodeIsNotCaughtUpWhileItLacksAReplicaOfTheMap(@TempDir Path directory) throws Exception {
        int node = NodeIds.parse("s1n2");
        try (var cluster = new InProcessCluster(directory, 2)) {
            cluster.startAllNodes();
            Membership membership = cluster.getNode(node).getMembership();
            ClusterMap map = membership.getMap();
            int[][] members =
                    Stream.of(map.topology().members()).map(int[]::clone).toArray(int[][]::new);
            members[0][NodeIds.getSite(node)] = node;

            membership.applyMap(
                    new ClusterMap(1, map.topology().withMembers(members), map.nodes(), Map.of(), Set.of(), Map.of()));

            for (int probeIndex = 0; probeIndex < 5; probeIndex++) {
                assertThat(sendProbe(cluster, node, "?caught_up=true")).isEqualTo(503);
                Thread.sleep(HealthMonitor.POLL_INTERVAL);
            }
            membership.applyMap(map);
            cluster.waitUntilReady(node);
        }
    }

    private static int sendProbe(InProcessCluster cluster, int node, String query) throws Exception {
        return cluster.sendRequest(node, "GET", "/readyz" + query, "").statusCode();
    }

    private static List<Integer> parseNodes(String... names) {
        return Stream.of(names).map(NodeIds::parse).toList();
    }
}
