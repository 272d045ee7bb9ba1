package io.sagaledger.bench.client;

import io.sagaledger.bench.cluster.Node;
import io.sagaledger.bench.cluster.NodeHealth;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a bank sends its requests.
 *
 * @param siteIndex the site that gets them while it is healthy
 * @param nodes the first ready one, or a faster one of its site, gets all requests, which keeps a small bank's connections few; empty to use every node of the site
 * @param maxConnectionCount the size of the bank's HTTP/1.1 pool for one node. Further requests wait for a connection.
 */
public record Affinity(int siteIndex, List<Node> nodes, int maxConnectionCount) {
    public Affinity(int siteIndex, List<Node> nodes) {
        this(siteIndex, nodes, Integer.MAX_VALUE);
    }

    /** Returns null if no node outside {@code excludedSiteIndex} is ready. */
    public @Nullable Node findReadyNode(NodeHealth health, int excludedSiteIndex) {
        Node firstReady = null;
        for (Node node : nodes) {
            if (node.siteIndex() != excludedSiteIndex && health.isReady(node)) {
                firstReady = firstReady == null ? node : firstReady;
                if (node.siteIndex() == firstReady.siteIndex() && health.isFast(node)) {
                    return node;
                }
            }
        }
        return firstReady;
    }
}
