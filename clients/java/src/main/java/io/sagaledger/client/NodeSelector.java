package io.sagaledger.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Selects the first ready node, unless it has become much slower than one of the next. When that one fails, its neighbors in the list often have the same fault, and each would cost another
 * timeout. So the nodes are probed in quick succession, and requests wait for the first answer. A new client starts with such a search,
 * which is shorter than the timeout of a request. Thread-safe.
 */
final class NodeSelector {
    /** All probes start within this many ticks, and the search ends after twice as many. */
    private static final int PROBE_TICKS = 10;

    /** Bounds the probes of a client whose own pauses make every node look slow. */
    private static final int MAX_COMPARED_NODES = 3;

    private final List<NodeConnection> nodes;
    /** The nodes that the search has not probed yet, and those that it has, in order of preference. */
    private final Queue<NodeConnection> candidates = new ArrayDeque<>();

    private final List<NodeConnection> probedNodes = new ArrayList<>();
    private @Nullable NodeConnection selected;
    private @Nullable CompletableFuture<NodeConnection> search;
    private int searchTickCount;
    /** For so many more ticks, the first search probes only the first node. That exceeds a TLS handshake in a new JVM. */
    private int exclusiveTickCount;

    NodeSelector(List<NodeConnection> nodes) {
        this.nodes = nodes;
        exclusiveTickCount = nodes.size() > 1 ? PROBE_TICKS / 2 : 0;
    }

    /** Blocks during a search. */
    NodeConnection selectNode() {
        return startSelection().join();
    }

    /** Must be called every {@link NodeConnection#TICK_MILLIS}, by one thread. */
    void checkHealth() {
        List<NodeConnection> compared =
                nodes.stream().anyMatch(NodeConnection::hasMonitoredRequests) ? listComparedNodes() : List.of();
        nodes.forEach(node -> node.checkHealth(this::isAnyNodeReady, compared.contains(node)));
        continueSearch();
    }

    synchronized void close() {
        endSearch(nodes.getFirst());
        selected = null;
        nodes.forEach(NodeConnection::close);
    }

    private synchronized CompletableFuture<NodeConnection> startSelection() {
        if (search != null) {
            return search;
        }
        if (exclusiveTickCount == 0 && (selected == null || selected.isReady() || !isAnyNodeReady())) {
            selected = listComparedNodes().stream()
                    .reduce(NodeSelector::selectFasterNode)
                    .orElse(null);
            return CompletableFuture.completedFuture(selected == null ? drawNode() : selected);
        }
        var started = new CompletableFuture<NodeConnection>();
        search = started;
        searchTickCount = 0;
        nodes.stream().filter(NodeConnection::isReady).forEach(candidates::add);
        continueSearch();
        return started;
    }

    private synchronized void continueSearch() {
        if (search == null) {
            return;
        }
        boolean probing = probedNodes.stream().anyMatch(NodeConnection::isProbing);
        Optional<NodeConnection> answered = findReadyNode(probedNodes);
        if (answered.isPresent() || (candidates.isEmpty() && !probing) || ++searchTickCount > 2 * PROBE_TICKS) {
            endSearch(answered.or(() -> findReadyNode(nodes)).orElseGet(this::drawNode));
            return;
        }
        int probeCount = Math.ceilDiv(nodes.size(), PROBE_TICKS);
        if (exclusiveTickCount > 0) {
            exclusiveTickCount--;
            probeCount = probing ? 0 : 1;
        }
        for (int count = probeCount; count > 0 && !candidates.isEmpty(); count--) {
            probedNodes.add(candidates.remove());
            probedNodes.getLast().verifyReadiness(this::isAnyNodeReady);
        }
    }

    private void endSearch(NodeConnection result) {
        if (search != null) {
            search.complete(result);
        }
        search = null;
        exclusiveTickCount = 0;
        selected = result;
        candidates.clear();
        probedNodes.clear();
    }

    /** Returns the first ready nodes, up to one whose latency is not elevated. */
    private List<NodeConnection> listComparedNodes() {
        List<NodeConnection> compared = new ArrayList<>();
        for (NodeConnection node : nodes) {
            if (node.isReady()) {
                compared.add(node);
                if (!node.getLatency().isElevated() || compared.size() == MAX_COMPARED_NODES) {
                    break;
                }
            }
        }
        return compared;
    }

    private static NodeConnection selectFasterNode(NodeConnection preferred, NodeConnection other) {
        return preferred.getLatency().exceedsReference(other.getLatency().getHighNanos()) ? other : preferred;
    }

    private NodeConnection drawNode() {
        return nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
    }

    private boolean isAnyNodeReady() {
        return findReadyNode(nodes).isPresent();
    }

    private static Optional<NodeConnection> findReadyNode(List<NodeConnection> nodes) {
        return nodes.stream().filter(NodeConnection::isReady).findFirst();
    }
}
