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
    /** How long a revert waits for the control shard: 2 s. */
    private static final int MAX_COMMIT_TICKS = 10;

    private final int node;
    private final ControlClient control;
    private final FailureDetector failures;

    private CompletableFuture<?> round = CompletableFuture.completedFuture(null);

    /** Independent of {@link #round}, because a change of the settings can wait for the very shard that is blocked. */
    private CompletableFuture<?> revertCheck = CompletableFuture.completedFuture(null);

    private CompletableFuture<?> revertCommit = CompletableFuture.completedFuture(null);

    /** For how long a move has been ready for its revert. */
    private int revertTicks;

    MoveDriver(int node, ControlClient control, FailureDetector failures) {
        this.node = node;
        this.control = control;
        this.failures = failures;
    }

    /** Starts a round if {@code map} has moves to this node and the previous round has ended. Call it once per tick. */
    void advanceMoves(ClusterMap map, Consumer<ClusterMap> onChanged) {
        PlacementException.rethrowUnexpected(round, "a move");
        PlacementException.rethrowUnexpected(revertCheck, "the check of a move");
        PlacementException.rethrowUnexpected(revertCommit, "the revert of a move");
        List<ClusterMap.Move> incomingMoves = listIncomingMoves(map);
        if (incomingMoves.isEmpty()) {
            revertTicks = 0;
            return;
        }
        if (revertCheck.isDone()) {
            revertCheck = control.abandonBlockedRecoveries(findRevertibleMoves(map))
                    .thenAccept(abandoned -> revertMoves(map, abandoned, onChanged));
        }
        if (round.isDone()) {
            round = control.readSettings().thenCompose(this::advanceReadyMoves).thenAccept(onChanged);
        }
    }

    /**
     * A new replica that cannot recover gives way to the one that it replaced. The control shard cannot commit that while it is blocked itself,
     * or while it waits for the blocked shard after a recovery. The map then spreads by gossip alone.
     */
    private void revertMoves(ClusterMap map, List<ClusterMap.Move> moves, Consumer<ClusterMap> onChanged) {
        Consumer<ClusterMapBuilder> revert = builder -> moves.forEach(builder::revertMove);
        revertTicks = moves.isEmpty() ? 0 : revertTicks + 1;
        if (revertTicks > MAX_COMMIT_TICKS) {
            revertTicks = 0;
            ClusterMapBuilder builder = new ClusterMapBuilder(map);
            revert.accept(builder);
            onChanged.accept(builder.build());
        } else if (!moves.isEmpty() && revertCommit.isDone()) {
            revertCommit = control.commitChange(revert).thenAccept(onChanged);
        }
    }

    /** Returns the switched moves to this node whose source runs. */
    private List<ClusterMap.Move> findRevertibleMoves(ClusterMap map) {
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
