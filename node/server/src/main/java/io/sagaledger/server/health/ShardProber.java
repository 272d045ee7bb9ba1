package io.sagaledger.server.health;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.SagaStatistics;
import io.sagaledger.model.operation.cluster.GetStatus;
import io.sagaledger.model.operation.settings.GetSettings;
import io.sagaledger.model.operation.transfer.ListEvents;
import io.sagaledger.replica.ShardStatus;
import io.sagaledger.server.dispatch.RequestDispatcher;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Tracks when each shard last answered this node, from any site. One thread polls, and results arrive on any thread. */
final class ShardProber {
    private final RequestDispatcher requests;
    private final int controlShard;
    private final AtomicLongArray answeredNanosByShard;

    /** One per shard, because a probe of an unavailable shard takes seconds to fail. */
    private final List<Poller<Boolean>> probes;

    private final Poller<List<ShardStatus>> siteReplicas = new Poller<>(List.of(), this::querySiteReplicas);

    ShardProber(RequestDispatcher requests, int controlShard) {
        this.requests = requests;
        this.controlShard = controlShard;
        answeredNanosByShard = new AtomicLongArray(
                LongStream.rangeClosed(0, controlShard).map(_ -> Long.MIN_VALUE).toArray());
        probes = IntStream.rangeClosed(0, controlShard)
                .mapToObj(shard -> new Poller<>(false, () -> probeShard(shard)))
                .toList();
    }

    static boolean isServing(ShardStatus status) {
        return status.serving() && status.ownerSite() != NodeIds.NONE;
    }

    /** Counts overload as an answer: a load balancer that removed busy nodes would overload the remaining ones. */
    static boolean isAnswered(Response response) {
        return !(response instanceof Response.Problem problem) || problem.code() == ErrorCode.OVERLOADED;
    }

    /** Reads the status of this site's replicas, and probes each account shard that none of them serves. */
    void pollShards() {
        siteReplicas.refreshResult();
        BitSet unservedShards = new BitSet();
        unservedShards.set(0, controlShard);
        siteReplicas.getLatestResult().stream()
                .filter(ShardProber::isServing)
                .forEach(status -> unservedShards.clear(status.shard()));
        unservedShards.stream().forEach(shard -> probes.get(shard).refreshResult());
    }

    /** Call this while the control shard's availability matters. The site's status omits it. */
    void pollControlShard() {
        probes.get(controlShard).refreshResult();
    }

    /** Returns whether a reachable replica in this site does not serve yet. */
    boolean isSiteCatchingUp() {
        return !siteReplicas.getLatestResult().stream().allMatch(ShardStatus::serving);
    }

    /** Returns whether the healthy nodes of this site have at least half of its replicas, and so can take the clients of the others. */
    boolean isHalfOfSiteHealthy() {
        return 2
                        * siteReplicas.getLatestResult().stream()
                                .filter(ShardStatus::healthy)
                                .count()
                >= controlShard;
    }

    /** Returns whether a serving replica in this site has inherited sagas, and one that has been active since before {@code timeMillis}. */
    boolean hasInterruptedSagas(long timeMillis) {
        return siteReplicas.getLatestResult().stream()
                .filter(ShardStatus::serving)
                .map(SagaStatistics::of)
                .anyMatch(sagas -> sagas.inherited() > 0 && sagas.oldestActiveMillis() < timeMillis);
    }

    /** Returns {@link Long#MIN_VALUE} if {@code shard} has never answered. */
    long getAnswerNanos(int shard) {
        return answeredNanosByShard.get(shard);
    }

    private CompletableFuture<List<ShardStatus>> querySiteReplicas() {
        return requests.executeRequest(new GetStatus()).thenApply(response -> {
            List<ShardStatus> statuses = response instanceof Response.SiteStatus site ? site.shards() : List.of();
            statuses.stream().filter(ShardProber::isServing).forEach(status -> recordAnswer(status.shard()));
            return statuses;
        });
    }

    /** Sends an empty confirmed read, which the nearest serving replica answers. */
    private CompletableFuture<Boolean> probeShard(int shard) {
        Request probe =
                shard == controlShard ? new GetSettings(true, Long.MAX_VALUE) : ListEvents.createEndQuery(shard);
        return requests.executeRequest(probe).thenApply(response -> {
            boolean answered = isAnswered(response);
            if (answered) {
                recordAnswer(shard);
            }
            return answered;
        });
    }

    private void recordAnswer(int shard) {
        answeredNanosByShard.set(shard, System.nanoTime());
    }
}
