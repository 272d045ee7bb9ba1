package io.sagaledger.cli.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;

/** Keeps a forced recovery from overtaking the revert of a move, whose source can have the greatest log. */
final class BlockedMoves {
    /** A recovery counts as blocked after 5 s, and its revert takes up to 3 s more. */
    private static final Duration REVERT_TIMEOUT = Duration.ofSeconds(15);

    private BlockedMoves() {}

    /** Returns the placement once no move's destination is recovering while its source runs, or after a timeout. */
    static ClusterApi.Placement awaitReverts(
            ClusterApi client, Function<ClusterApi.Node, Optional<ClusterApi.LocalState>> stateReader)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        return client.awaitPlacement(
                0,
                placement -> System.nanoTime() - startNanos >= REVERT_TIMEOUT.toNanos()
                        || placement.moves().stream().noneMatch(move -> mayRevert(placement, move, stateReader)));
    }

    private static boolean mayRevert(
            ClusterApi.Placement placement,
            ClusterApi.Move move,
            Function<ClusterApi.Node, Optional<ClusterApi.LocalState>> stateReader) {
        Function<String, Optional<ClusterApi.LocalState>> findState = id -> placement.nodes().stream()
                .filter(node -> node.id().equals(id))
                .findFirst()
                .flatMap(stateReader);
        return move.switched()
                && findState.apply(move.source()).isPresent()
                && findState
                        .apply(move.destination())
                        .filter(state -> state.recoveringShards().contains(move.shard()))
                        .isPresent();
    }
}
