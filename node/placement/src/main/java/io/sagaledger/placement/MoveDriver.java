package io.sagaledger.placement;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Advances the moves whose destination is this node, so a voter is only ever switched to a node that runs. All progress is in
 * the cluster map, and a restarted destination resumes from there.
 */
final class MoveDriver {
    private final int node;
    private final ControlClient control;
    private final FailureDetector failures;
    private CompletableFuture<?> round = CompletableFuture.completedFuture(null);

    MoveDriver(int node, ControlClient control, FailureDetector failures) {
        this.node = node;
        this.control = control;
        this.failures = failures;
    }

    /** Starts a round if {@code map} has moves to this node and the previous round has ended. */
    void advanceMoves(ClusterMap map, Consumer<ClusterMap> onChanged) {
        PlacementException.rethrowUnexpected(round, "a move");
        if (round.isDone() && !listIncomingMoves(map).isEmpty()) {
            round = runRound(map).thenAccept(onChanged);
        }
    }

    /** A blocked control shard cannot commit the end of its own move, so that one map spreads by gossip alone. */
    private CompletableFuture<ClusterMap> runRound(ClusterMap map) {
        int controlShard = map.topology().sharding().getControlShard();
        return control.abandonBlockedRecoveries(listRevertibleMoves(map).stream()
                        .filter(move -> move.shard() == controlShard)
                        .toList())
                .thenCompose(abandoned -> {
                    if (abandoned.isEmpty()) {
                        return control.readSettings().thenCompose(this::revertOrAdvanceMoves);
                    }
                    ClusterMapBuilder builder = new ClusterMapBuilder(map);
                    abandoned.forEach(builder::revertMove);
                    return CompletableFuture.completedFuture(builder.build());
                });
    }

    /** A new replica that cannot recover gives way to the one that it replaced. */
    private CompletableFuture<ClusterMap> revertOrAdvanceMoves(Settings settings) {
        return control.abandonBlockedRecoveries(listRevertibleMoves(control.selectNewestMap(settings)))
                .thenCompose(abandoned -> abandoned.isEmpty()
                        ? advanceReadyMoves(settings)
                        : control.commitChange(settings, builder -> abandoned.forEach(builder::revertMove)));
    }

    /** Returns the switched moves to this node whose source runs. */
    private List<ClusterMap.Move> listRevertibleMoves(ClusterMap map) {
        List<Integer> runningNodes = failures.listHeardNodes(NodeIds.getSite(node));
        return listIncomingMoves(map).stream()
                .filter(move -> map.isSwitched(move) && runningNodes.contains(move.source()))
                .toList();
    }

    /** Checks health between the read and the compare-and-set, so no other move can invalidate the check. */
    private CompletableFuture<ClusterMap> advanceReadyMoves(Settings settings) {
        ClusterMap map = control.selectNewestMap(settings);
        List<Consumer<ClusterMapBuilder>> steps = new ArrayList<>();
        CompletableFuture<?>[] checks = listIncomingMoves(map).stream()
                .map(move -> control.queryHealth(move.shard())
                        .thenAccept(health -> selectStep(map, move, health).ifPresent(steps::add)))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(checks)
                .thenCompose(_ -> steps.isEmpty()
                        ? CompletableFuture.completedFuture(map)
                        : control.commitChange(settings, builder -> steps.forEach(step -> step.accept(builder))));
    }

    private List<ClusterMap.Move> listIncomingMoves(ClusterMap map) {
        return map.moves().values().stream()
                .filter(move -> move.destination() == node)
                .toList();
    }

    private Optional<Consumer<ClusterMapBuilder>> selectStep(ClusterMap map, ClusterMap.Move move, ShardHealth health) {
        if (map.isSwitched(move)) {
            return health.isHealthyOn(node) ? Optional.of(builder -> builder.finishMove(move)) : Optional.empty();
        }
        boolean sourceHealthy = health.isHealthyOn(move.source());
        if (sourceHealthy && !map.hasUndrainedMajorityWithout(move.shard(), NodeIds.getSite(node))) {
            // The move was accepted as the repair of a source that did not work. It could now wait for an undrain
            // indefinitely.
            return Optional.of(builder -> builder.revertMove(move));
        }
        boolean canSwitch = health.listOtherUnhealthySites(node).isEmpty()
                && (health.hasMajorityWithout(node, map) || !sourceHealthy)
                && !health.isOwnedBySite(NodeIds.getSite(node));
        return canSwitch ? Optional.of(builder -> builder.switchVoter(move)) : Optional.empty();
    }
}
