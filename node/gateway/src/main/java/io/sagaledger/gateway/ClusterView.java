package io.sagaledger.gateway;

import java.util.List;

/**
 * Reachability as seen by one node. A site is reachable if any of its nodes is.
 *
 * @param nodes every node of the cluster, including this one
 */
public record ClusterView(boolean hasQuorum, List<Node> nodes) {
    public record Node(int id, boolean reachable) {}
}
