package io.sagaledger.server.upgrade;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.gateway.ClusterView;
import io.sagaledger.gateway.Release;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.cluster.FinalizeFeatureLevel;
import io.sagaledger.placement.PlacementException;
import io.sagaledger.replica.ShardStatus;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.server.thread.Mailbox;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Raises the cluster's feature level to the highest one that any node supports, provided that all do. Thread-safe and idempotent. */
public record UpgradeFinalizer(
        NodeDescriptions nodes,
        Function<Request, CompletableFuture<Response>> executor,
        Mailbox<ShardHost> worker,
        int groupCount) {
    /** {@code pendingShards} are not yet known to have activated {@code featureLevel}. */
    public record Result(int featureLevel, List<Integer> pendingShards) {}

    /** Fails with a {@link PlacementException} that names the nodes which prevent the change. */
    public CompletableFuture<Result> finalizeUpgrade() {
        int level = selectLevel(nodes.listNodes(), nodes.getHighestActiveLevel());
        return executor.apply(new FinalizeFeatureLevel(level)).thenCompose(response -> {
            if (response instanceof Response.Problem problem) {
                throw new PlacementException(problem.code(), problem.detail());
            }
            nodes.recordFinalizedLevel(level);
            return listPendingShards(level).thenApply(shards -> new Result(level, shards));
        });
    }

    private static int selectLevel(List<ClusterView.Node> nodes, int activeLevel) {
        int level = nodes.stream()
                .flatMap(node -> Stream.ofNullable(node.release()))
                .mapToInt(Release::maxFeatureLevel)
                .reduce(activeLevel, Math::max);
        List<String> obstacles = nodes.stream()
                .flatMap(node -> Stream.ofNullable(findObstacle(node, level)))
                .sorted()
                .toList();
        // A repetition that only waits for the shards must not depend on every node.
        if (level > activeLevel && !obstacles.isEmpty()) {
            throw new PlacementException(
                    ErrorCode.CONFLICT,
                    "feature_level=%d needs every node, so the level stays %d: %s"
                            .formatted(level, activeLevel, String.join("; ", obstacles)));
        }
        return level;
    }

    private static @Nullable String findObstacle(ClusterView.Node node, int level) {
        Release release = node.release();
        if (release == null) {
            return NodeIds.format(node.id()) + " is unreachable";
        }
        return release.maxFeatureLevel() >= level
                ? null
                : "%s runs version=%s, whose highest level is %d"
                        .formatted(NodeIds.format(node.id()), release.version(), release.maxFeatureLevel());
    }

    /** A replica applies only committed entries, so one replica at {@code level} proves the activation. */
    private CompletableFuture<List<Integer>> listPendingShards(int level) {
        List<CompletableFuture<List<ShardStatus>>> statuses =
                IntStream.range(0, groupCount).mapToObj(this::queryReplicas).toList();
        return CompletableFuture.allOf(statuses.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> IntStream.range(0, groupCount)
                        .filter(shard ->
                                statuses.get(shard).join().stream().noneMatch(status -> status.featureLevel() >= level))
                        .boxed()
                        .toList());
    }

    private CompletableFuture<List<ShardStatus>> queryReplicas(int shard) {
        CompletableFuture<List<ShardStatus>> statuses = new CompletableFuture<>();
        worker.postTask(host -> host.collectReplicaStatuses(shard, statuses::complete));
        return statuses;
    }
}
