package io.sagaledger.bench.client;

import io.sagaledger.bench.cluster.ClusterAccess;
import io.sagaledger.bench.cluster.NodeHealth;
import io.sagaledger.bench.cluster.ShardDirectory;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What all clients of a run share.
 *
 * @param homeSiteIndex the site that gets all traffic while it is healthy, or {@link Operation#ANY_SITE}
 * @param shards null if requests go to any node of a site
 */
public record ClientContext(
        ClusterAccess cluster,
        NodeHealth health,
        int homeSiteIndex,
        @Nullable ShardDirectory shards,
        @Nullable HistoryFile history,
        Consumer<String> violationSink) {}
