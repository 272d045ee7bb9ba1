package io.sagaledger.cli.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Keeps a forced recovery from overtaking the revert of a move, whose source can have the greatest log. */
final class BlockedMoves {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private record NodeView(String id, ClusterApi.Placement placement, ClusterApi.LocalState state) {}

    private BlockedMoves() {}

    /**
     * Waits until no node lists a switched move whose source answers and whose shard is recovering. A revert by gossip reaches the nodes at
     * different times, and two of them can have the same version, so no single placement shows that it is final.
     *
     * @param clients tried in order for each node
     * @return the moves that remain after {@code timeout}, whose sources a forced recovery would omit
     */
    static List<ClusterApi.Move> awaitReverts(List<ClusterApi> clients, Duration timeout)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (true) {
            List<ClusterApi.Node> nodes = clients.getFirst().getPlacement().nodes();
            List<NodeView> views = nodes.stream()
                    .gather(Gatherers.mapConcurrent(Math.max(1, nodes.size()), node -> findView(clients, node)))
                    .flatMap(Optional::stream)
                    .toList();
            if (listBlockedMoves(views, 0).isEmpty()) {
                return List.of();
            }
            if (System.nanoTime() - startNanos >= timeout.toNanos()) {
                // A node that still has an older version is cut off, and must not prevent the recovery of the others.
                return listBlockedMoves(
                        views,
                        views.stream()
                                .mapToLong(view -> view.placement().version())
                                .max()
                                .orElseThrow());
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Throws unless {@code moves}, a result of {@link #awaitReverts}, is empty. */
    static void checkReverted(List<ClusterApi.Move> moves) throws IOException {
        if (!moves.isEmpty()) {
            throw new IOException(
                    ("no node was forced, because the recovery would omit the replica that the running source of each of "
                                    + "these unfinished moves retains: %s. If a destination is down, start it, with an empty disk if its own is lost. "
                                    + "Then repeat this command. To give up those replicas instead, add --omit-move-sources; read the runbook first")
                            .formatted(moves.stream()
                                    .map(move -> "shard=%d source=%s destination=%s"
                                            .formatted(move.shard(), move.source(), move.destination()))
                                    .collect(Collectors.joining(", "))));
        }
    }

    private static Optional<NodeView> findView(List<ClusterApi> clients, ClusterApi.Node node) {
        return clients.stream()
                .flatMap(client -> client.findPlacement(node).stream()
                        .flatMap(placement -> client.findLocalState(node).stream()
                                .map(state -> new NodeView(node.id(), placement, state))))
                .findFirst();
    }

    private static List<ClusterApi.Move> listBlockedMoves(List<NodeView> views, long minVersion) {
        return views.stream()
                .filter(view -> view.placement().version() >= minVersion)
                .flatMap(view -> view.placement().moves().stream())
                .distinct()
                .filter(move -> move.switched()
                        && views.stream().anyMatch(view -> view.id().equals(move.source()))
                        && views.stream()
                                .anyMatch(
                                        view -> view.state().recoveringShards().contains(move.shard())))
                .toList();
    }
}
