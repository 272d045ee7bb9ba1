package io.sagaledger.cli.cluster;

import io.sagaledger.consensus.NodeIds;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Starts moves, a limited number at a time, and waits for them. A started move finishes even if this process ends. */
final class MoveRunner {
    private final ClusterApi client;
    private final int maxConcurrentMoves;
    private final Map<Integer, String> destinationsByShard = new TreeMap<>();
    private final Set<String> probedDestinations = new HashSet<>();
    private final Duration destinationTimeout;
    private final Map<String, Long> firstFailureNanosByNode = new HashMap<>();
    private long version;

    /** Creates a runner that fails if the destination of an unfinished move does not answer for {@code destinationTimeout}. */
    MoveRunner(ClusterApi client, int maxConcurrentMoves, Duration destinationTimeout) {
        if (maxConcurrentMoves < 1) {
            throw new IllegalArgumentException("--concurrency=%d must be positive".formatted(maxConcurrentMoves));
        }
        this.client = client;
        this.maxConcurrentMoves = maxConcurrentMoves;
        this.destinationTimeout = destinationTimeout;
    }

    /** Runs {@code moves}, one site at a time. */
    void runMoves(List<ClusterApi.Move> moves) throws IOException, InterruptedException {
        int previousSite = NodeIds.NONE;
        try {
            for (ClusterApi.Move move : moves) {
                int site = NodeIds.getSite(NodeIds.parse(move.destination()));
                awaitMoves(site == previousSite ? maxConcurrentMoves - 1 : 0);
                previousSite = site;
                startMove(move.shard(), move.destination());
            }
            awaitMoves(0);
        } catch (IOException exception) {
            throw client.classifyFailure(exception);
        }
    }

    void runMove(int shard, String destination) throws IOException, InterruptedException {
        checkCancellation(shard, destination);
        try {
            startMove(shard, destination);
            awaitMoves(0);
        } catch (IOException exception) {
            throw client.classifyFailure(exception);
        }
    }

    /** A move back to the source deletes the destination's copy at once, so it must not replace a running voter with a dead one. */
    private void checkCancellation(int shard, String source) throws IOException, InterruptedException {
        ClusterApi.Placement placement = client.getPlacement();
        for (ClusterApi.Move move : placement.moves()) {
            if (move.shard() == shard
                    && move.switched()
                    && move.source().equals(source)
                    && !isRunning(placement, source)
                    && isRunning(placement, move.destination())) {
                throw new IOException(
                        ("node=%s does not answer, and moving shard=%d back to it would delete the copy on node=%s. "
                                        + "Start it first, or let the copy finish")
                                .formatted(source, shard, move.destination()));
            }
        }
    }

    private boolean isRunning(ClusterApi.Placement placement, String nodeId) {
        return placement.nodes().stream()
                .anyMatch(node ->
                        node.id().equals(nodeId) && client.findLocalState(node).isPresent());
    }

    private void startMove(int shard, String destination) throws IOException, InterruptedException {
        ClusterApi.Placement placement = client.startMove(shard, destination);
        version = placement.version();
        destinationsByShard.put(shard, destination);
        System.out.printf("Moving shard %d to %s%n", shard, destination);
        if (probedDestinations.add(destination)
                && placement.nodes().stream()
                        .anyMatch(node -> node.id().equals(destination)
                                && client.findLocalState(node).isEmpty())) {
            System.err.printf(
                    "warning: node=%s does not answer; moves to it wait until it runs, or until move-shard cancels them%n",
                    destination);
        }
    }

    private void awaitMoves(int maxRemainingCount) throws IOException, InterruptedException {
        ClusterApi.Placement placement = client.awaitPlacement(version, candidate -> {
            if (listMovingShards(candidate).size() <= maxRemainingCount) {
                return true;
            }
            checkDestinations(candidate);
            return false;
        });
        for (int shard : List.copyOf(destinationsByShard.keySet())) {
            if (!isMoving(placement, shard)) {
                String destination = destinationsByShard.remove(shard);
                if (placement.nodes().stream()
                        .noneMatch(node ->
                                node.id().equals(destination) && node.shards().contains(shard))) {
                    throw new IOException("the move of shard=%d to node=%s was cancelled, or replaced by another move"
                            .formatted(shard, destination));
                }
            }
        }
    }

    /** Throws if the destination of an unfinished move has exceeded {@link #destinationTimeout}. Only it can end the move. */
    private void checkDestinations(ClusterApi.Placement placement) throws IOException {
        for (ClusterApi.Node node : placement.nodes()) {
            List<Integer> shards = listMovingShards(placement).stream()
                    .filter(shard -> node.id().equals(destinationsByShard.get(shard)))
                    .toList();
            if (shards.isEmpty() || client.findLocalState(node).isPresent()) {
                firstFailureNanosByNode.remove(node.id());
                continue;
            }
            long firstFailureNanos = firstFailureNanosByNode.computeIfAbsent(node.id(), _ -> System.nanoTime());
            if (System.nanoTime() - firstFailureNanos >= destinationTimeout.toNanos() && reachesAnyNode(placement)) {
                throw new IOException(
                        ("node=%s has not answered for %d s, so the moves of shards=%s to it are unfinished. "
                                        + "Start it, or run `cluster move-shard SHARD NODE` for each with a running node of its site. "
                                        + "Then repeat this command")
                                .formatted(node.id(), destinationTimeout.toSeconds(), shards));
            }
        }
    }

    /** A command that reaches only a load balancer cannot tell a dead node from a running one. */
    private boolean reachesAnyNode(ClusterApi.Placement placement) {
        return placement.nodes().stream()
                .anyMatch(node -> client.findLocalState(node).isPresent());
    }

    private List<Integer> listMovingShards(ClusterApi.Placement placement) {
        return destinationsByShard.keySet().stream()
                .filter(shard -> isMoving(placement, shard))
                .toList();
    }

    private boolean isMoving(ClusterApi.Placement placement, int shard) {
        return placement.moves().stream()
                .anyMatch(move -> move.shard() == shard && move.destination().equals(destinationsByShard.get(shard)));
    }
}
