package io.sagaledger.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Selects the node that supplies each shard. A node takes all of its snapshots at once, and under load each grows into a copy of its
 * shard's tables before it is written. A node therefore gets only as many shards as its heap has capacity for, where possible.
 */
final class ReplicaSelector {
    /** Tables and their copies may use half of a heap. The log, the key filters and the young generation need the rest. */
    private static final int HEAP_DIVISOR = 2;

    private record Replica(URI node, long tableBytes) {}

    private final Map<Integer, URI> nodesByShard = new TreeMap<>();
    private final Map<Integer, List<Replica>> replicasByShard = new TreeMap<>();
    private final Map<URI, Long> spareBytesByNode = new HashMap<>();

    /** Takes the unassigned shards that fit {@code node}. {@code description} is its answer to {@code GET /v1/backup}. */
    void addNode(URI node, JsonNode description) {
        JsonNode replicas = description.path("replicas");
        long tableBytes = replicas.valueStream()
                .mapToLong(replica -> replica.path("table_bytes").asLong())
                .sum();
        spareBytesByNode.putIfAbsent(node, description.path("heap_bytes").asLong() / HEAP_DIVISOR - tableBytes);
        for (JsonNode element : replicas) {
            int shard = element.path("shard").asInt();
            var replica = new Replica(node, element.path("table_bytes").asLong());
            replicasByShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(replica);
            if (replica.tableBytes() <= getSpareBytes(replica)) {
                assignShard(shard, replica);
            }
        }
    }

    int getAssignedCount() {
        return nodesByShard.size();
    }

    /** Gives each shard that fits no node to the node with the most spare heap, and returns all assignments. */
    Map<Integer, URI> finishSelection() {
        replicasByShard.forEach((shard, replicas) ->
                assignShard(shard, Collections.max(replicas, Comparator.comparingLong(this::getSpareBytes))));
        return nodesByShard;
    }

    private void assignShard(int shard, Replica replica) {
        if (nodesByShard.putIfAbsent(shard, replica.node()) == null) {
            spareBytesByNode.merge(replica.node(), -replica.tableBytes(), Long::sum);
        }
    }

    private long getSpareBytes(Replica replica) {
        return spareBytesByNode.getOrDefault(replica.node(), 0L);
    }
}
