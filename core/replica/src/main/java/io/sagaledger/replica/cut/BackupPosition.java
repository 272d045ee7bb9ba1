package io.sagaledger.replica.cut;

import io.sagaledger.consensus.LogPosition;
import java.util.Map;

/**
 * The position of a replica between two log entries.
 *
 * @param timeline the sum of the generations of all shards, as far as this shard has reconciled with them. Within one timeline, an
 *     index identifies an entry, and the shards' states at one cut number are consistent.
 * @param cutTimeMillis the log time at which the shard reached {@code cutNumber}, or an earlier time
 * @param unarchivedBytes the size of the newest history pages, which the archive lacks
 * @param formerEndPages see {@link io.sagaledger.replica.ShardStore#computeFormerEndPages}
 */
public record BackupPosition(
        long timeline,
        LogPosition applied,
        long cutNumber,
        long cutTimeMillis,
        long unarchivedBytes,
        Map<String, Long> formerEndPages) {}
