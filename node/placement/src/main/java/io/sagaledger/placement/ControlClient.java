package io.sagaledger.placement;

import io.sagaledger.engine.runtime.PaymentRequests;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.settings.GetSettings;
import io.sagaledger.model.operation.settings.PutProperty;
import io.sagaledger.placement.recovery.RecoveryIdentity;
import io.sagaledger.replica.ShardStatus;
import io.sagaledger.replica.cut.BackupSource;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.replica.machine.Principal;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** An agent's requests to the shards. Results complete on the agent's thread. */
final class ControlClient {
    private final String propertyName;
    private final PlacementEnvironment environment;
    private final Supplier<ClusterMap> currentMap;

    ControlClient(
            String clusterId,
            RecoveryIdentity recovery,
            PlacementEnvironment environment,
            Supplier<ClusterMap> currentMap) {
        // A cluster that is restored from a backup has the original's settings, but not its nodes. A forced recovery's
        // plan replaces the committed map.
        propertyName = recovery.qualifyName("cluster_map." + clusterId);
        this.environment = environment;
        this.currentMap = currentMap;
    }

    /** Returns the map in {@code settings} if it is newer than the current one, and the current one otherwise. */
    ClusterMap selectNewestMap(Settings settings) {
        String value = settings.properties().get(propertyName);
        ClusterMap current = currentMap.get();
        ClusterMap stored = value == null ? current : ClusterMapCodec.decodeText(value);
        return MapRevision.of(stored).isNewerThan(MapRevision.of(current)) ? stored : current;
    }

    /** Commits {@code change} with a compare-and-set, and returns the new map. */
    CompletableFuture<ClusterMap> commitChange(Consumer<ClusterMapBuilder> change) {
        return readSettings().thenCompose(settings -> commitChange(settings, change));
    }

    /** Fails with {@code CONFLICT} if the map has changed since {@code settings} were read. */
    CompletableFuture<ClusterMap> commitChange(Settings settings, Consumer<ClusterMapBuilder> change) {
        ClusterMapBuilder builder = new ClusterMapBuilder(selectNewestMap(settings));
        change.accept(builder);
        ClusterMap changed = builder.build();
        String expectedValue = settings.properties().get(propertyName);
        // Health is checked between the read and the compare-and-set, so no other change can invalidate the check.
        List<CompletableFuture<ShardHealth>> queries =
                builder.listAffectedShards().stream().map(this::queryHealth).toList();
        return CompletableFuture.allOf(queries.toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> {
                    queries.forEach(query -> builder.checkMajority(query.join()));
                    return executeRequest(
                            new PutProperty(propertyName, expectedValue, ClusterMapCodec.encodeText(changed)));
                })
                .thenApply(_ -> changed);
    }

    CompletableFuture<Settings> readSettings() {
        return executeRequest(new GetSettings(true))
                .thenApply(response -> ((Response.CurrentSettings) response).settings());
    }

    CompletableFuture<ShardHealth> queryHealth(int shard) {
        return this.<List<ShardStatus>>callWorker(
                        shard, (host, callback) -> host.collectReplicaStatuses(shard, callback))
                .thenApply(replicas -> new ShardHealth(shard, replicas));
    }

    /** Returns the moves whose new replica has abandoned its recovery; see {@code ConsensusNode.tryAbandonRecovery}. */
    CompletableFuture<List<ClusterMap.Move>> abandonBlockedRecoveries(List<ClusterMap.Move> moves) {
        CompletableFuture<List<ClusterMap.Move>> result = new CompletableFuture<>();
        environment.postToConsensus(consensus -> {
            List<ClusterMap.Move> abandoned = moves.stream()
                    .filter(move -> consensus.tryAbandonRecovery(move.shard(), move.source()))
                    .toList();
            environment.postToAgent(() -> result.complete(abandoned));
        });
        return result;
    }

    /** Returns the heap size of the local replica's tables. The result is empty unless that replica serves. */
    CompletableFuture<Optional<Long>> queryTableBytes(int shard) {
        return callWorker(
                shard,
                (host, callback) -> callback.accept(Optional.ofNullable(host.findBackupSource(shard))
                        .filter(BackupSource::isServing)
                        .map(BackupSource::estimateTableBytes)));
    }

    private CompletableFuture<Response> executeRequest(Request request) {
        int shard = request.getShard(currentMap.get().topology().sharding());
        return this.<Response>callWorker(
                        shard,
                        (host, callback) -> PaymentRequests.submitRequest(host, Principal.OPERATOR, request, callback))
                .thenApply(ControlClient::checkResponse);
    }

    private static Response checkResponse(Response response) {
        if (response instanceof Response.Problem problem) {
            throw new PlacementException(
                    problem.code(),
                    problem.code() == ErrorCode.CONFLICT
                            ? "The cluster map changed concurrently. Repeat the request."
                            : problem.detail());
        }
        return response;
    }

    private <T> CompletableFuture<T> callWorker(int shard, BiConsumer<ShardHost, Consumer<T>> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        environment.postToWorker(
                currentMap.get().topology().getWorker(shard),
                host -> call.accept(host, value -> environment.postToAgent(() -> result.complete(value))));
        return result;
    }
}
