package io.sagaledger.gateway;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the history whose offsets an event cursor holds.
 *
 * @param restorePoint null unless the cluster was restored from a backup
 */
public record HistoryOrigin(String clusterId, @Nullable RestorePoint restorePoint) {
    /**
     * The position up to which the histories of a restored cluster and its source are equal.
     *
     * @param endOffsets by account shard, the end of the history in the backup
     */
    public record RestorePoint(String sourceClusterId, List<Long> endOffsets) {}
}
