package io.sagaledger.bench.client;

import io.sagaledger.bench.cluster.Node;
import io.sagaledger.bench.cluster.NodeHealth;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a bank sends its requests.
 *
 * @param siteIndex the site that gets them while it is healthy
 * @param nodes the first ready one gets all requests, which keeps a small bank's connections few; empty to use every node of the site
 */
public record Affinity(int siteIndex, List<Node> nodes) {
    /** Returns null if no node outside {@code excludedSiteIndex} is ready. */
    public @Nullable Node findReadyNode(NodeHealth health, int excludedSiteIndex) {
        for (Node node : nodes) {
            if (node.siteIndex() != excludedSiteIndex && health.isReady(node)) {
                return node;
            }
        }
        return null;
    }
}
