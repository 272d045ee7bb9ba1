package io.sagaledger.placement;

import io.sagaledger.consensus.LogPosition;
import io.sagaledger.engine.runtime.PaymentRequests;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.settings.GetSettings;
import io.sagaledger.model.operation.settings.PutProperty;
import io.sagaledger.replica.ShardStatus;
import io.sagaledger.replica.cut.BackupSource;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.replica.machine.Principal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An agent's requests to the shards. Results complete on the agent's thread. */
final class ControlClient {
    private final String propertyName;
    private final PlacementEnvironment environment;
    private final Supplier<ClusterMap> currentMap;

    ControlClient(String clusterId, PlacementEnvironment environment, Supplier<ClusterMap> currentMap) {
        // A cluster that is restored from a backup has the original's settings, but not its nodes.
        propertyName = "cluster_map." + clusterId;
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

    /** Returns the version of the map in {@code settings}, or 0 if they have none. */
    long getCommittedVersion(Settings settings) {
        String value = settings.properties().get(propertyName);
        return value == null ? 0 : ClusterMapCodec.decodeText(value).version();
    }

    /** Commits {@code change} with a compare-and-set, and returns the new map. It runs again if only the map's version advanced meanwhile. */
    CompletableFuture<ClusterMap> commitChange(Consumer<ClusterMapBuilder> change) {
        return readSettings().thenCompose(settings -> commitOrRepeatChange(settings, change));
    }

    private CompletableFuture<ClusterMap> commitOrRepeatChange(Settings settings, Consumer<ClusterMapBuilder> change) {
        ClusterMap base = selectNewestMap(settings);
        return commitChange(settings, change).exceptionallyCompose(failure -> {
            if (!(failure.getCause() instanceof PlacementException refusal)
                    || refusal.getCode() != ErrorCode.CONFLICT) {
                return CompletableFuture.failedFuture(failure);
            }
            return readSettings()
                    .thenCompose(current -> isAdvancedUnchanged(base, selectNewestMap(current))
                            ? commitOrRepeatChange(current, change)
                            : CompletableFuture.failedFuture(failure));
        });
    }

    /** Returns whether {@code current} is {@code base} with a later version, as {@link RecoveredMapCommitter} commits it. */
    private static boolean isAdvancedUnchanged(ClusterMap base, ClusterMap current) {
        return current.version() > base.version()
                && MapRevision.of(base.withVersion(current.version())).equals(MapRevision.of(current));
    }

    /** Fails with {@code CONFLICT} if the map has changed since {@code settings} were read. */
    CompletableFuture<ClusterMap> commitChange(Settings settings, Consumer<ClusterMapBuilder> change) {
        ClusterMapBuilder builder = new ClusterMapBuilder(selectNewestMap(settings));
        change.accept(builder);
        ClusterMap changed = advanceVersion(builder.build(), settings.version());
        String expectedValue = settings.properties().get(propertyName);
        // Health is checked between the read and the compare-and-set, so no other change can invalidate the check.
        List<CompletableFuture<ShardHealth>> queries =
                builder.listAffectedShards().stream().map(this::queryHealth).toList();
        return CompletableFuture.allOf(queries.toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> {
                    queries.forEach(query -> builder.checkMajority(query.join()));
                    return putMap(expectedValue, changed);
                })
                .thenCompose(committedVersion -> committedVersion > settings.version() + 1
                        ? recommitMap(changed, committedVersion)
                        : CompletableFuture.completedFuture(changed));
    }

    /**
     * After a recovery, the version of the settings jumps beyond all lost ones. The version of {@code map} follows it, so that it exceeds
     * that of any lost map, which an absent node may still gossip.
     */
    static ClusterMap advanceVersion(ClusterMap map, long settingsVersion) {
        return settingsVersion < Settings.FIRST_RECOVERED_VERSION
                ? map
                : map.withVersion(Math.max(map.version(), settingsVersion));
    }

    /** A recovered control shard answers reads before its jump, and applies writes after it. {@code committed} may have missed that jump. */
    private CompletableFuture<ClusterMap> recommitMap(ClusterMap committed, long settingsVersion) {
        ClusterMap advanced = advanceVersion(committed, settingsVersion);
        if (advanced.version() == committed.version()) {
            return CompletableFuture.completedFuture(committed);
        }
        return putMap(ClusterMapCodec.encodeText(committed), advanced)
                .thenApply(_ -> advanced)
                .exceptionallyCompose(failure -> {
                    if (!(failure.getCause() instanceof PlacementException refusal)) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    // A change that has replaced the committed map read the settings after the jump.
                    return refusal.getCode() == ErrorCode.CONFLICT
                            ? CompletableFuture.completedFuture(committed)
                            : CompletableFuture.failedFuture(new PlacementException(
                                    ErrorCode.OUTCOME_UNKNOWN,
                                    "The change is committed as map version=%d, but its advance to version=%d is not confirmed. Repeat the request."
                                            .formatted(committed.version(), advanced.version())));
                });
    }

    /** Returns the version of the settings that the write has created. */
    private CompletableFuture<Long> putMap(@Nullable String expectedValue, ClusterMap map) {
        return executeRequest(new PutProperty(propertyName, expectedValue, ClusterMapCodec.encodeText(map)))
                .thenApply(response ->
                        ((Response.SettingsExcerpt) response).excerpt().version());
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
    CompletableFuture<List<ClusterMap.Move>> abandonBlockedRecoveries(
            Map<ClusterMap.Move, LogPosition> sourcePositionsByMove) {
        CompletableFuture<List<ClusterMap.Move>> result = new CompletableFuture<>();
        environment.postToConsensus(consensus -> {
            List<ClusterMap.Move> abandoned = sourcePositionsByMove.entrySet().stream()
                    .filter(entry -> consensus.tryAbandonRecovery(
                            entry.getKey().shard(), entry.getKey().source(), entry.getValue()))
                    .map(Map.Entry::getKey)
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
