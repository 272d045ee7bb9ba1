package io.sagaledger.placement.recovery;

import io.sagaledger.consensus.LogPosition;
import java.util.List;

/**
 * A forced recovery as the operator sees it.
 *
 * @param sources by shard
 */
public record RecoveryPlan(RecoveryState state, List<Source> sources) {
    /** The greatest log of {@code shard} when the plan was made. If the shard is {@code blocked}, later writes may be lost. */
    public record Source(int shard, int node, LogPosition last, boolean blocked) {}

    /** Returns the nodes that can return only empty. */
    public List<Integer> listOmittedNodes() {
        return state.map().nodes().stream()
                .filter(node -> !state.participants().contains(node))
                .toList();
    }
}
