package io.sagaledger.relay;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.Settings;
import io.sagaledger.relay.wire.RelayState;
import io.sagaledger.relay.wire.UnreachableEndpoint;
import io.sagaledger.replica.EndpointBatch.MergeGroup;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Merges the batches of all owners into posts, and divides the node's connections, memory and rate of posts among the endpoints. */
final class PushDelivery {
    private static final long SCHEDULING_INTERVAL_NANOS = 5_000_000;

    /** A post that has waited this long for the node's rate starts regardless, so that its lines are not dropped. */
    private static final long MAX_RATE_DELAY_NANOS = 400_000_000;

    private static final long MAX_SPACING_NANOS = 700_000_000;
    private static final double MAX_BURST_SECONDS = 0.025;

    /** A post that starts at the end of a line's wait still has this long to open its connection, within the 3 s of promise P7. */
    private static final long CONNECTION_ALLOWANCE_NANOS = 1_000_000_000;

    private static final long PROBE_INTERVAL_NANOS = 1_000_000_000;
    private static final int MAX_OPEN_POSTS_PER_ENDPOINT = 128;

    /** These are in addition. A site that takes its shards back repeats a post per log entry of the time that the endpoint takes to decide. */
    private static final int MAX_OPEN_COHORTS_PER_ENDPOINT = 1_024;

    /** Per endpoint and scheduling interval. It spares the endpoint's accept queue, and lets quick responses free their connections. */
    private static final int MAX_COHORT_STARTS = 16;

    /** Stalled endpoints leave this fraction of the connections to the others, however many they are. */
    private static final int RESERVED_CONNECTION_DIVISOR = 8;

    private final RelayLimits limits;
    private final RelayEnvironment environment;
    private final ResultFrames results;
    private final DeliveryStatistics statistics;
    private final Map<EndpointId, PushEndpoint> endpoints = new HashMap<>();

    /** The endpoints that have waiting posts, in the order in which they began to wait. */
    private final ArrayDeque<PushEndpoint> waitingEndpoints = new ArrayDeque<>();

    private final Set<PushEndpoint> unreachableEndpoints = new LinkedHashSet<>();

    /** The open posts that are not overdue. */
    private final Set<MergedPost> recentPosts = new LinkedHashSet<>();

    private int openCount;
    private int openEndpointCount;
    private long waitingBytes;
    private double postAllowance;
    private long lastSchedulingNanos;

    PushDelivery(
            RelayLimits limits, RelayEnvironment environment, ResultFrames results, DeliveryStatistics statistics) {
        this.limits = limits;
        this.environment = environment;
        this.results = results;
        this.statistics = statistics;
        lastSchedulingNanos = environment.getNanoTime() - SCHEDULING_INTERVAL_NANOS;
    }

    void addBatch(RelayedBatch batch, ByteReader text) {
        PushEndpoint endpoint = endpoints.computeIfAbsent(batch.endpoint, PushEndpoint::new);
        // An endpoint may use as much as remains free.
        if (endpoint.waitingBytes >= limits.maxWaitingBytes() - waitingBytes) {
            results.reportResult(batch, ResultType.UNAVAILABLE);
            return;
        }
        if (endpoint.waitingPosts.isEmpty()) {
            waitingEndpoints.add(endpoint);
        }
        waitingBytes += endpoint.addBatch(batch, text);
    }

    /** Starts the posts that are due, and returns when to call again. */
    long startPosts(long nowNanos) {
        if (!waitingEndpoints.isEmpty() && nowNanos - lastSchedulingNanos >= SCHEDULING_INTERVAL_NANOS) {
            postAllowance = Math.min(
                    MAX_BURST_SECONDS * limits.postsPerSecond(),
                    postAllowance + (nowNanos - lastSchedulingNanos) / 1e9 * limits.postsPerSecond());
            lastSchedulingNanos = nowNanos;
            for (int remaining = waitingEndpoints.size(); remaining > 0; remaining--) {
                PushEndpoint endpoint = waitingEndpoints.remove();
                startDuePosts(endpoint, nowNanos);
                if (!endpoint.waitingPosts.isEmpty()) {
                    waitingEndpoints.add(endpoint);
                }
            }
        }
        return waitingEndpoints.isEmpty() ? Long.MAX_VALUE : lastSchedulingNanos + SCHEDULING_INTERVAL_NANOS;
    }

    private void startDuePosts(PushEndpoint endpoint, long nowNanos) {
        int cohortLimit = Math.min(MAX_OPEN_COHORTS_PER_ENDPOINT, endpoint.openCohortCount + MAX_COHORT_STARTS);
        for (Iterator<MergedPost> posts = endpoint.waitingPosts.iterator(); posts.hasNext(); ) {
            MergedPost post = posts.next();
            boolean isExpired = nowNanos - post.oldestSentNanos >= Relay.MAX_WAIT_NANOS;
            if (isExpired
                    || (post.isCohort
                            ? hasCohortConnection(endpoint, cohortLimit)
                            : isDue(post, nowNanos) && hasConnection(endpoint))) {
                posts.remove();
                endpoint.forgetWaitingPost(post);
                waitingBytes -= post.getBodyBytes();
                Settings.Participant participant = isExpired ? null : findParticipant(endpoint.id);
                if (participant == null) {
                    post.batches.forEach(batch -> results.reportResult(batch, ResultType.UNAVAILABLE));
                } else {
                    // The parts of one endpoint's failed posts must not use up the rate of the others.
                    postAllowance = post.isSealed ? postAllowance : Math.max(0, postAllowance - 1);
                    startPost(post, participant, nowNanos);
                }
            }
        }
    }

    private boolean isDue(MergedPost post, long nowNanos) {
        long waitNanos = nowNanos - post.oldestSentNanos;
        return post.isSealed
                || ((post.hasRequests() || waitNanos >= Relay.MAX_NOTICE_DELAY_NANOS)
                        && (postAllowance >= 1 || waitNanos >= MAX_RATE_DELAY_NANOS)
                        && post.endpoint.isMergedPostDue(nowNanos, computeSpacingNanos(post.endpoint)));
    }

    /** While connections are scarce, an endpoint that used its share in a burst would have none for as long as it takes to answer. */
    private long computeSpacingNanos(PushEndpoint endpoint) {
        if (openCount <= limits.maxOpenPostCount() / 2) {
            return 0;
        }
        double connectionShare = 0.75 * limits.maxOpenPostCount() / openEndpointCount;
        return Math.min(MAX_SPACING_NANOS, (long) (endpoint.answerTimes.getPercentileNanos() / connectionShare));
    }

    /** An endpoint may have as many posts open as remain free, so the one with the most waits first. */
    private boolean hasConnection(PushEndpoint endpoint) {
        return endpoint.openCount - endpoint.openCohortCount < MAX_OPEN_POSTS_PER_ENDPOINT
                && endpoint.openCount < countFreeConnections(endpoint);
    }

    /** Cohorts stop at half of that share, which leaves connections for new requests. */
    private boolean hasCohortConnection(PushEndpoint endpoint, int cohortLimit) {
        int freeCount = countFreeConnections(endpoint);
        return endpoint.openCohortCount < cohortLimit
                && 2 * endpoint.openCohortCount < freeCount
                && endpoint.openCount < freeCount;
    }

    private int countFreeConnections(PushEndpoint endpoint) {
        int reservedCount = endpoint.isStalled || endpoint.isUnreachable()
                ? limits.maxOpenPostCount() / RESERVED_CONNECTION_DIVISOR
                : 0;
        return limits.maxOpenPostCount() - reservedCount - openCount;
    }

    /** Returns null if the endpoint has no URL any more. */
    private Settings.@Nullable Participant findParticipant(EndpointId id) {
        Settings.Participant participant =
                environment.getSettings().participantsById().get(id.participantId());
        return participant == null || participant.findEndpointUrl(id.role()) == null ? null : participant;
    }

    private void startPost(MergedPost post, Settings.Participant participant, long nowNanos) {
        PushEndpoint endpoint = post.endpoint;
        long repeatDelayNanos = endpoint.getRepeatDelayNanos();
        post.startNanos = nowNanos;
        post.overdueNanos = nowNanos + repeatDelayNanos;
        openEndpointCount += endpoint.openCount == 0 ? 1 : 0;
        openCount++;
        endpoint.recordStart(post);
        recentPosts.add(post);
        long writeDeadlineNanos =
                Math.min(nowNanos, post.oldestSentNanos) + Relay.MAX_WAIT_NANOS + CONNECTION_ALLOWANCE_NANOS;
        environment.startPost(
                new Post(participant, endpoint.id.role(), post.getBody(), writeDeadlineNanos, repeatDelayNanos),
                result -> endPost(post, result));
    }

    private void endPost(MergedPost post, Post.Result result) {
        long nowNanos = environment.getNanoTime();
        PushEndpoint endpoint = post.endpoint;
        recentPosts.remove(post);
        endpoint.recordEnd(post, result.status(), nowNanos);
        openCount--;
        openEndpointCount -= endpoint.openCount == 0 ? 1 : 0;
        if (endpoint.isUnreachable()) {
            unreachableEndpoints.add(endpoint);
        }
        if (post.batches.isEmpty()) {
            endpoint.isProbing = false;
            return;
        }
        DeliveryStatistics.Counters counters = statistics.getCounters(endpoint.id.participantId());
        counters.recordPost(endpoint.id.role(), result.status() == Post.Status.ANSWERED, nowNanos);
        for (RelayedBatch batch : post.batches) {
            switch (result.status()) {
                case ANSWERED -> {
                    counters.recordDelivery(batch, nowNanos - post.startNanos);
                    results.reportAnswers(batch, result.answers());
                }
                case UNREACHABLE, UNAVAILABLE -> results.reportResult(batch, ResultType.UNAVAILABLE);
                case REFUSED ->
                    results.reportResult(
                            batch, post.batches.size() == 1 ? ResultType.REFUSED : ResultType.REFUSED_MERGED);
            }
        }
    }

    /** Reports the overdue posts, which stay open because their endpoints may only be slow. */
    void reportOverduePosts(long nowNanos) {
        for (Iterator<MergedPost> posts = recentPosts.iterator(); posts.hasNext(); ) {
            MergedPost post = posts.next();
            if (nowNanos >= post.overdueNanos && !post.endpoint.isAdvancingToward(post, nowNanos)) {
                posts.remove();
                post.endpoint.isStalled = true;
                post.batches.forEach(batch -> results.reportResult(batch, ResultType.POST_OVERDUE));
            }
        }
    }

    /**
     * Probes the endpoints that this node cannot reach, because owners avoid it until it can. While any node cannot reach one, each site's
     * relay probes it too, so that the cluster learns without further payments whether it is offline.
     */
    void probeEndpoints(Routes routes, long nowNanos) {
        for (PushEndpoint endpoint : List.copyOf(unreachableEndpoints)) {
            probeEndpoint(endpoint, nowNanos);
        }
        unreachableEndpoints.removeIf(endpoint -> !endpoint.isUnreachable());
        for (EndpointId id : routes.unreachableNodesByEndpoint().keySet()) {
            if (routes.selectSiteRelay(id.participantId(), NodeIds.getSite(routes.localNode())) == routes.localNode()) {
                probeEndpoint(endpoints.computeIfAbsent(id, PushEndpoint::new), nowNanos);
            }
        }
    }

    private void probeEndpoint(PushEndpoint endpoint, long nowNanos) {
        if (endpoint.isProbing || nowNanos < endpoint.nextProbeNanos || !hasConnection(endpoint)) {
            return;
        }
        endpoint.nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
        Settings.Participant participant = findParticipant(endpoint.id);
        if (participant == null) {
            endpoint.recordReachable();
        } else {
            endpoint.isProbing = true;
            startPost(new MergedPost(endpoint, MergeGroup.NONE, 0), participant, nowNanos);
        }
    }

    void describeEndpoints(RelayState.Builder state, long nowNanos) {
        for (PushEndpoint endpoint : unreachableEndpoints) {
            if (endpoint.isUnreachable()) {
                state.addUnreachableEndpoints(UnreachableEndpoint.newBuilder()
                        .setParticipantId(endpoint.id.participantId())
                        .setRole(endpoint.id.role().getCode())
                        .setLasting(endpoint.wasUnreachableAt(nowNanos - Relay.OFFLINE_DELAY_NANOS)));
            }
        }
    }
}
