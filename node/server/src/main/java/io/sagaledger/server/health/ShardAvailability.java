package io.sagaledger.server.health;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.cluster.GetStatus;
import io.sagaledger.model.operation.settings.GetSettings;
import io.sagaledger.model.operation.transfer.ListEvents;
import io.sagaledger.replica.ShardStatus;
import io.sagaledger.server.dispatch.RequestDispatcher;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Tracks when each shard last answered this node, from any site. One thread polls, and results arrive on any thread. */
final class ShardAvailability {
    /** Shorter than {@link Readiness#GRACE_NANOS}, so a node is still ready when it learns that a shard fails in every site. */
    private static final long TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

    private final RequestDispatcher requests;
    private final int controlShard;
    private final AtomicLongArray answeredNanosByShard;

    /** One per shard, because a probe of an unavailable shard takes seconds to fail. */
    private final List<Poller<Boolean>> probes;

    private final Poller<List<ShardStatus>> siteReplicas = new Poller<>(List.of(), this::querySiteReplicas);
    private long quorumSinceNanos;

    ShardAvailability(RequestDispatcher requests, int controlShard, long nowNanos) {
        this.requests = requests;
        this.controlShard = controlShard;
        quorumSinceNanos = nowNanos;
        answeredNanosByShard = new AtomicLongArray(LongStream.rangeClosed(0, controlShard)
                .map(_ -> nowNanos - TIMEOUT_NANOS)
                .toArray());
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
    void pollShards(boolean hasQuorum, long nowNanos) {
        if (!hasQuorum) {
            quorumSinceNanos = nowNanos;
        }
        siteReplicas.refreshResult();
        BitSet unservedShards = new BitSet();
        unservedShards.set(0, controlShard);
        siteReplicas.getLatestResult().stream()
                .filter(ShardAvailability::isServing)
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

    boolean isAvailable(int shard, long nowNanos) {
        return nowNanos - answeredNanosByShard.get(shard) < TIMEOUT_NANOS;
    }

    /** Returns whether no replica of {@code shard} has answered for a while although this node reached a majority. */
    boolean isUnavailableInAllSites(int shard, long nowNanos) {
        return !isAvailable(shard, nowNanos) && nowNanos - quorumSinceNanos >= TIMEOUT_NANOS;
    }

    private CompletableFuture<List<ShardStatus>> querySiteReplicas() {
        return requests.executeRequest(new GetStatus()).thenApply(response -> {
            List<ShardStatus> statuses = response instanceof Response.SiteStatus site ? site.shards() : List.of();
            statuses.stream().filter(ShardAvailability::isServing).forEach(status -> recordAnswer(status.shard()));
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
