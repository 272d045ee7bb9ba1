package io.sagaledger.server.upgrade;

import io.sagaledger.gateway.ClusterView;
import io.sagaledger.server.placement.Membership;
import io.sagaledger.transport.PeerTransport;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** The releases and feature levels that this node and the connected nodes of the cluster map advertise. Thread-safe. */
public final class NodeDescriptions {
    /** Allows a TLS connection between the most distant sites. */
    private static final Duration FIRST_PEER_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private final int localNode;
    private final long recoveryId;
    private final ActiveFeatureLevel activeLevel;
    private final Membership membership;
    private final PeerTransport transport;
    private final AtomicInteger finalizedLevel = new AtomicInteger();

    public NodeDescriptions(
            int localNode,
            long recoveryId,
            ActiveFeatureLevel activeLevel,
            Membership membership,
            PeerTransport transport) {
        this.localNode = localNode;
        this.recoveryId = recoveryId;
        this.activeLevel = activeLevel;
        this.membership = membership;
        this.transport = transport;
    }

    /** Returns every node of the cluster map. One with another recovery id counts as unreachable. */
    public List<ClusterView.Node> listNodes() {
        return listNodes(this::findDescription);
    }

    public List<ClusterView.Node> listNodesOfAnyRecovery() {
        return listNodes(this::findDescriptionOfAnyRecovery);
    }

    private List<ClusterView.Node> listNodes(IntFunction<Optional<NodeDescription>> descriptions) {
        return membership.getMap().nodes().stream()
                .map(node -> new ClusterView.Node(
                        node,
                        descriptions.apply(node).map(NodeDescription::release).orElse(null)))
                .toList();
    }

    /** Returns the highest level that this node, or a peer when this node connected to it, knew the cluster to use. */
    public int getHighestActiveLevel() {
        return streamPeers()
                .mapToInt(NodeDescription::activeLevel)
                .reduce(Math.max(activeLevel.getLevel(), finalizedLevel.get()), Math::max);
    }

    /** Records a finalization through this node at once, because the stored level follows only periodically. */
    void recordFinalizedLevel(int level) {
        finalizedLevel.accumulateAndGet(level, Math::max);
    }

    /** Blocks until some peer has described itself, or for a short time if none does. */
    public void awaitFirstPeer() {
        long deadlineNanos = System.nanoTime() + FIRST_PEER_TIMEOUT.toNanos();
        while (streamPeers().findAny().isEmpty() && System.nanoTime() - deadlineNanos < 0) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    private Stream<NodeDescription> streamPeers() {
        return membership.getMap().nodes().stream()
                .filter(node -> node != localNode)
                .flatMap(node -> findDescription(node).stream());
    }

    private Optional<NodeDescription> findDescription(int node) {
        return findDescriptionOfAnyRecovery(node).filter(description -> description.recoveryId() == recoveryId);
    }

    private Optional<NodeDescription> findDescriptionOfAnyRecovery(int node) {
        return node == localNode
                ? Optional.of(activeLevel.getDescription(recoveryId))
                : transport.findPeerDescription(node).map(NodeDescription::decode);
    }
}
