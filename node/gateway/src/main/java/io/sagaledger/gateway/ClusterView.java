package io.sagaledger.gateway;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reachability as seen by one node. A site is reachable if any of its nodes is.
 *
 * @param nodes every node of the cluster, including this one
 */
public record ClusterView(boolean hasQuorum, List<Node> nodes) {
    /** {@code release} is null if the node is unreachable. */
    public record Node(int id, @Nullable Release release) {
        public boolean reachable() {
            return release != null;
        }
    }
}
