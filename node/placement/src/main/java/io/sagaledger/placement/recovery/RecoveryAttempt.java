package io.sagaledger.placement.recovery;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.placement.PlacementException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The coordinator's side of one request of the operator: it collects the inventories until it can plan. It stores nothing. */
final class RecoveryAttempt {
    /** A node is omitted only if no node that answers has heard it for this long, because its disk may hold the only copy of a write. */
    static final long MIN_SILENCE_NANOS = Duration.ofSeconds(5).toNanos();

    static final long TIMEOUT_NANOS = Duration.ofSeconds(15).toNanos();

    private record Reply(Inventory inventory, long arrivalNanos) {}

    final long id;
    final boolean dryRun;
    final CompletableFuture<Optional<RecoveryPlan>> result = new CompletableFuture<>();

    private final long startNanos;
    private final Map<Integer, Reply> repliesByNode = new TreeMap<>();

    RecoveryAttempt(long id, boolean dryRun, long startNanos) {
        this.id = id;
        this.dryRun = dryRun;
        this.startNanos = startNanos;
    }

    void recordInventory(Inventory inventory, long nowNanos) {
        repliesByNode.put(inventory.node(), new Reply(inventory, nowNanos));
    }

    void failWithConflict() {
        result.completeExceptionally(new PlacementException(
                ErrorCode.CONFLICT,
                "Another request is planning or starting a forced recovery. This one had no effect."));
    }

    /** Completes {@link #result} once each of {@code nodes} has answered or is known to be silent, or at the timeout. */
    void tryDecide(Set<Integer> nodes, long nowNanos) {
        List<Inventory> inventories = repliesByNode.values().stream()
                .filter(reply -> nowNanos - reply.arrivalNanos() < MIN_SILENCE_NANOS)
                .map(Reply::inventory)
                .toList();
        Stream<Integer> expectedNodes = nowNanos - startNanos < MIN_SILENCE_NANOS
                ? nodes.stream()
                : inventories.stream()
                        .flatMap(inventory -> inventory.activePeers().stream()
                                .filter(inventory.map().nodes()::contains));
        List<String> awaitedNodes = Stream.concat(expectedNodes, repliesByNode.keySet().stream())
                .filter(node -> inventories.stream().noneMatch(inventory -> inventory.node() == node))
                .map(NodeIds::format)
                .distinct()
                .sorted()
                .toList();
        try {
            // The timeout comes first, so that a coordinator that was paused does not act on an old request.
            if (nowNanos - startNanos >= TIMEOUT_NANOS) {
                throw new PlacementException(
                        ErrorCode.INVALID_STATE,
                        "nodes=%s run but did not answer, and may hold the only copy of a write. The request had no effect. Repeat it once they have started, or stop them to give up their data"
                                .formatted(awaitedNodes));
            }
            if (awaitedNodes.isEmpty() && !inventories.isEmpty()) {
                result.complete(new RecoveryPlanner(inventories).createPlan(id));
            }
        } catch (PlacementException refusal) {
            result.completeExceptionally(refusal);
        }
    }
}
