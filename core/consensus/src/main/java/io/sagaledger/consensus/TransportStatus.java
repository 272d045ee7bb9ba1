package io.sagaledger.consensus;

import java.util.Set;

/**
 * What the transport knows about this node's links, and heartbeats cannot show.
 *
 * @param nodesWithUnrepairedLoss the peers whose links lose packets and have only TCP to repair that
 * @param spareBytesPerSecond the bandwidth that is left for replicas that are behind
 * @param dialingNodes the peers that have a session to this node. A starting node dials before it has loaded its checkpoints.
 */
public record TransportStatus(
        Set<Integer> nodesWithUnrepairedLoss, long spareBytesPerSecond, Set<Integer> dialingNodes) {
    static final TransportStatus INITIAL = new TransportStatus(Set.of(), Long.MAX_VALUE, Set.of());

    /** Counts sites, because only a few links to each carry enough packets to lose one soon. */
    boolean hasUnrepairedLoss() {
        return nodesWithUnrepairedLoss.stream().map(NodeIds::getSite).distinct().count() >= NodeIds.QUORUM_SIZE;
    }
}
