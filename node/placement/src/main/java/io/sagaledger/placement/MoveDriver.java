package io.sagaledger.placement;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.Settings;
import java.util.ArrayList;
import java.util.List;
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
    void advanceMoves(ClusterMap map, Consumer<ClusterMap> onCommitted) {
        PlacementException.rethrowUnexpected(round, "a move");
        if (round.isDone() && !listIncomingMoves(map).isEmpty()) {
            round = control.listBlockedRecoveries()
                    .thenCompose(blockedShards ->
                            control.readSettings().thenCompose(settings -> runRound(settings, blockedShards)))
                    .thenAccept(onCommitted);
        }
    }

    /** A new replica that cannot recover gives way to the one that it replaced, if that node runs again. */
    private CompletableFuture<ClusterMap> runRound(Settings settings, List<Integer> blockedShards) {
        List<Integer> runningNodes = failures.listHeardNodes(NodeIds.getSite(node));
        List<ClusterMap.Move> blockedMoves = listIncomingMoves(control.selectNewestMap(settings)).stream()
                .filter(move -> blockedShards.contains(move.shard()) && runningNodes.contains(move.source()))
                .toList();
        return blockedMoves.isEmpty()
                ? advanceReadyMoves(settings)
                : control.commitChange(settings, builder -> blockedMoves.forEach(builder::revertMove));
    }

    /** Checks health between the read and the compare-and-set, so no other move can invalidate the check. */
    private CompletableFuture<ClusterMap> advanceReadyMoves(Settings settings) {
        ClusterMap map = control.selectNewestMap(settings);
        List<ClusterMap.Move> readyMoves = new ArrayList<>();
        CompletableFuture<?>[] checks = listIncomingMoves(map).stream()
                .map(move -> control.queryHealth(move.shard()).thenAccept(health -> {
                    if (canAdvance(map, move, health)) {
                        readyMoves.add(move);
                    }
                }))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(checks)
                .thenCompose(_ -> readyMoves.isEmpty()
                        ? CompletableFuture.completedFuture(map)
                        : control.commitChange(
                                settings, builder -> readyMoves.forEach(move -> advanceMove(builder, map, move))));
    }

    private List<ClusterMap.Move> listIncomingMoves(ClusterMap map) {
        return map.moves().values().stream()
                .filter(move -> move.destination() == node)
                .toList();
    }

    private boolean canAdvance(ClusterMap map, ClusterMap.Move move, ShardHealth health) {
        return map.isSwitched(move)
                ? health.isHealthyOn(node)
                : health.listOtherUnhealthySites(node).isEmpty()
                        && (health.hasMajorityWithout(node, map) || !health.isHealthyOn(move.source()))
                        && !health.isOwnedBySite(NodeIds.getSite(node));
    }

    private static void advanceMove(ClusterMapBuilder builder, ClusterMap map, ClusterMap.Move move) {
        if (map.isSwitched(move)) {
            builder.finishMove(move);
        } else {
            builder.switchVoter(move);
        }
    }
}
