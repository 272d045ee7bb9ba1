package io.sagaledger.cli.cluster;

import io.sagaledger.cli.api.Table;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** The placement, with the state of each node that answered, by node id. */
record ClusterReport(ClusterApi.Placement placement, Map<String, ClusterApi.LocalState> states) {

    private static final long QUERY_POLL_MILLIS = 250;

    static ClusterReport fetchReport(ClusterApi client) throws IOException, InterruptedException {
        ClusterApi.Placement placement = client.getPlacement();
        Map<String, ClusterApi.LocalState> states = new ConcurrentHashMap<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Map<String, Future<?>> queries = new HashMap<>();
            placement
                    .nodes()
                    .forEach(node -> queries.put(
                            node.id(),
                            executor.submit(() ->
                                    client.findLocalState(node).ifPresent(state -> states.put(state.id(), state)))));
            executor.shutdown();
            // A node that its peers do not reach gets one more interval instead of the whole timeout.
            boolean lastInterval = false;
            while (!executor.awaitTermination(QUERY_POLL_MILLIS, TimeUnit.MILLISECONDS) && !lastInterval) {
                queries.values().removeIf(Future::isDone);
                lastInterval = 2 * states.size() > placement.nodes().size()
                        && states.values().stream()
                                .flatMap(state -> state.unreachablePeers().stream())
                                .collect(Collectors.toSet())
                                .containsAll(queries.keySet());
            }
            executor.shutdownNow();
        }
        return new ClusterReport(placement, new TreeMap<>(states));
    }

    /** Returns whether every node answers, no replica moves, and each one syncs, applies and reaches its peers. */
    boolean isHealthy() {
        return placement.moves().isEmpty()
                && states.size() == placement.nodes().size()
                && states.values().stream()
                        .allMatch(state -> state.unhealthyShards().isEmpty()
                                && state.unreachablePeers().isEmpty());
    }

    String formatText() {
        Table table = new Table(
                "NODE", "ADDRESS", "STATE", "REPLICAS", "OWNED", "RECOVERING", "MAP_VERSION", "VERSION", "HEALTH");
        placement.nodes().forEach(node -> addRow(table, node));
        StringBuilder text = new StringBuilder(table.formatRows());
        for (ClusterApi.Move move : placement.moves()) {
            text.append("\nShard %d moves from %s to %s: %s"
                    .formatted(
                            move.shard(),
                            move.source(),
                            move.destination(),
                            move.switched() ? "copying" : "waiting to switch"));
        }
        states.values().stream()
                .filter(state -> !state.blockedShards().isEmpty())
                .forEach(state ->
                        text.append("\n%s: shards %s wait for absent sites; see 'A recovery is blocked' in the runbook"
                                .formatted(state.id(), state.blockedShards())));
        for (ClusterApi.LocalState state : states.values()) {
            if (state.recovery() != null && !state.recovery().established()) {
                text.append("\n%s waits for the other participants of the forced recovery %s"
                        .formatted(state.id(), state.recovery().id()));
            }
            if (!state.unhealthyShards().isEmpty()) {
                text.append("\n%s does not serve shards %s".formatted(state.id(), state.unhealthyShards()));
            }
            if (!state.unreachablePeers().isEmpty()) {
                text.append(
                        "\n%s does not reach %s".formatted(state.id(), String.join(", ", state.unreachablePeers())));
            }
        }
        return text.toString();
    }

    private void addRow(Table table, ClusterApi.Node node) {
        ClusterApi.LocalState state = states.get(node.id());
        String address = node.host() + ":" + node.apiPort();
        String suffix = node.drained() ? ",drained" : "";
        if (state == null) {
            table.addRow(node.id(), address, "down" + suffix, node.shards().size(), null, null, null, null, null);
        } else {
            table.addRow(
                    node.id(),
                    address,
                    "up" + suffix,
                    node.shards().size(),
                    state.ownedShards().size(),
                    state.recoveringShards().size(),
                    state.version(),
                    state.buildVersion(),
                    state.health());
        }
    }
}
