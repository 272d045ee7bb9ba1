package io.sagaledger.cli.cluster;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Follows the nodes that have accepted a request to force their recoveries, because that request can still lapse. */
final class ForcedRecoveryProgress {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private final List<ClusterApi> clients;
    private final Map<ClusterApi.Node, List<Integer>> shardsByNode = new LinkedHashMap<>();

    /** Uses the first of {@code clients} that a node answers, because the recovery can lose a token. */
    ForcedRecoveryProgress(List<ClusterApi> clients) {
        this.clients = clients;
    }

    void addNode(ClusterApi.Node node, List<Integer> shards) {
        shardsByNode.put(node, shards);
    }

    /** Prints the result of each node, and returns whether none of their shards is still blocked after at most {@code timeout}. */
    boolean awaitRecoveries(Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        boolean recovered = true;
        for (Map.Entry<ClusterApi.Node, List<Integer>> entry : shardsByNode.entrySet()) {
            recovered &= awaitNode(entry.getKey(), entry.getValue(), deadlineNanos);
        }
        return recovered;
    }

    private boolean awaitNode(ClusterApi.Node node, List<Integer> shards, long deadlineNanos)
            throws InterruptedException {
        Optional<ClusterApi.LocalState> state = findLocalState(node);
        while (!hasRecovered(state, shards) && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(POLL_INTERVAL);
            state = findLocalState(node);
        }
        if (state.isEmpty()) {
            System.err.printf(
                    "Possibly forced: node=%s accepted the request, and now refuses the token or does not answer.%n",
                    node.id());
            return false;
        }
        List<Integer> blockedShards =
                shards.stream().filter(state.get().blockedShards()::contains).toList();
        List<Integer> forcedShards =
                shards.stream().filter(shard -> !blockedShards.contains(shard)).toList();
        if (!forcedShards.isEmpty()) {
            System.out.printf("Forced the recovery of shards %s on %s.%n", forcedShards, node.id());
        }
        if (!blockedShards.isEmpty()) {
            System.err.printf(
                    "Still blocked: shards %s on %s. The request has lapsed, or waits for a slow site. Repeat it while 'sagaledger cluster status' lists them.%n",
                    blockedShards, node.id());
        }
        return blockedShards.isEmpty();
    }

    /** A recovery that has advanced by one phase counts as blocked again only after 5 s. */
    private static boolean hasRecovered(Optional<ClusterApi.LocalState> state, List<Integer> shards) {
        return state.filter(local -> Stream.concat(local.blockedShards().stream(), local.recoveringShards().stream())
                        .noneMatch(shards::contains))
                .isPresent();
    }

    private Optional<ClusterApi.LocalState> findLocalState(ClusterApi.Node node) {
        return clients.stream()
                .flatMap(client -> client.findLocalState(node).stream())
                .findFirst();
    }
}
