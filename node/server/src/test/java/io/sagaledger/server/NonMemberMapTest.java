package io.sagaledger.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.placement.ClusterMap;
import io.sagaledger.server.config.NodeAddress;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class NonMemberMapTest {
    private static final int ADDED_NODE = NodeIds.parse("s1n2");
    private static final String NODE_PATH = "/v1/cluster/nodes/s1n2";

    /** A forced recovery that loses an {@code add-node} leaves that node in the same state. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void sendsTheMapToAReturningNodeThatIsNoMember(boolean hasAddressInMap, @TempDir Path directory) throws Exception {
        try (var cluster = new InProcessCluster(directory, 2)) {
            cluster.startAllNodes();
            NodeAddress address = cluster.getConfig(ADDED_NODE).self();
            if (hasAddressInMap) {
                cluster.callApi(
                        0,
                        "PUT",
                        NODE_PATH,
                        "{'host':'localhost','api_port':%d,'peer_port':%d}"
                                .formatted(address.apiPort(), address.peerPort()));
            }
            for (int shard : getMap(cluster, 0).listShards(ADDED_NODE)) {
                String move = "{'shard':%d,'destination':'s1n1'}".formatted(shard);
                cluster.waitUntil(() -> cluster.sendRequest(0, "POST", "/v1/cluster/moves", move)
                                .statusCode()
                        == 200);
            }
            cluster.waitUntil(() -> getMap(cluster, ADDED_NODE).moves().isEmpty()
                    && getMap(cluster, ADDED_NODE).listShards(ADDED_NODE).isEmpty());
            assertThat(getMap(cluster, ADDED_NODE).addresses().containsKey(ADDED_NODE))
                    .isEqualTo(hasAddressInMap);
            cluster.crashNode(ADDED_NODE);
            cluster.callApi(0, "DELETE", NODE_PATH, "");
            for (int node : getMap(cluster, 0).nodes()) {
                cluster.waitUntil(() -> node == ADDED_NODE || !isMember(cluster, node));
            }

            cluster.startNode(ADDED_NODE);

            long deadlineNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
            cluster.waitUntil(() -> !isMember(cluster, ADDED_NODE) || System.nanoTime() - deadlineNanos > 0);
            assertThat(getMap(cluster, ADDED_NODE).nodes()).doesNotContain(ADDED_NODE);
        }
    }

    /** Returns whether the map of {@code observer} has the added node. */
    private static boolean isMember(InProcessCluster cluster, int observer) {
        return getMap(cluster, observer).nodes().contains(ADDED_NODE);
    }

    private static ClusterMap getMap(InProcessCluster cluster, int node) {
        return cluster.getNode(node).getMembership().getMap();
    }
}
