package io.sagaledger.replica.routing;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.HostConfig;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Refusal;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.IdMap;
import io.sagaledger.replica.worker.MessageType;
import io.sagaledger.replica.worker.PeerLink;
import io.sagaledger.replica.worker.Prefetch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Sends calls to the nearest serving replica and fails over to the next. It alone decides between {@code NO_QUORUM}, which promises
 * that a write had no effect, and {@code OUTCOME_UNKNOWN}.
 */
public final class Router {
    private static final long FAILOVER_TIMEOUT_NANOS = 4_000_000_000L;
    private static final long REPLICA_BACKOFF_NANOS = 200_000_000;

    /** With one site down, the pauses of two other nodes end a quorum briefly. Calls wait this long for it to return. */
    private static final long QUORUM_TIMEOUT_NANOS = 1_000_000_000;

    private static final Reply NO_QUORUM = Reply.createRefusal(
            Refusal.Kind.NO_QUORUM,
            "This node cannot reach a majority of the shard's replicas. The request had no effect.");
    private static final Reply OUTCOME_UNKNOWN = Reply.createRefusal(
            Refusal.Kind.OUTCOME_UNKNOWN, "The request was forwarded but not confirmed. Retry it with the same key.");

    private final HostContext context;
    private final LocalReplicas replicas;
    /** Sites are numbered along their geography, so the difference of two indexes orders them by distance. */
    private final int[] sitesByDistance;
    /** By shard and site, the time until which a replica that refused a call is skipped. */
    private final long[][] backoffUntilNanos;

    private final Map<PeerLink, RemoteCalls> remoteCalls = new LinkedHashMap<>();
    private final ArrayDeque<RoutedCall> retries = new ArrayDeque<>();
    /** Until when calls wait for a lost quorum. It is {@link Long#MAX_VALUE} with a quorum, and has passed before the first one. */
    private long quorumDeadlineNanos = Long.MIN_VALUE;

    /** The replies of the frame that is being read, and their callbacks. */
    private List<Reply> replies = new ArrayList<>();

    private List<Consumer<Reply>> replyCallbacks = new ArrayList<>();

    /** Keeps the compiler from eliminating the prefetches. */
    @SuppressWarnings("unused")
    private long prefetchSink;

    public Router(HostContext context, LocalReplicas replicas) {
        this.context = context;
        this.replicas = replicas;
        sitesByDistance = IntStream.range(0, NodeIds.SITE_COUNT)
                .boxed()
                .sorted(Comparator.comparingInt(site -> Math.abs(site - context.getSite())))
                .mapToInt(Integer::intValue)
                .toArray();
        backoffUntilNanos = new long[context.getTopology().sharding().getGroupCount()][NodeIds.SITE_COUNT];
        for (long[] bySite : backoffUntilNanos) {
            Arrays.fill(bySite, Long.MIN_VALUE);
        }
    }

    /** Calls any replica of {@code shard}. {@code callback} never gets {@link Reply.Failed}. */
    public void callShard(int shard, Call call, Consumer<Reply> callback) {
        dispatchCall(new RoutedCall(shard, call, callback));
    }

    /** Calls the replica on {@code node}, without failover. */
    public void callNode(int node, int shard, Call call, Consumer<Reply> callback) {
        HostConfig config = context.getConfig();
        if (node == config.node() && context.getTopology().getWorker(shard) == config.worker()) {
            replicas.executeCall(shard, call, callback);
            return;
        }
        PeerLink link = context.getLinkToReplica(node, shard);
        if (!link.isTimely() || link.isBacklogged() || (call.isWrite() && mayBeCutOffFrom(link))) {
            link.pingIfDue();
            callback.accept(Reply.Failed.NOT_SERVING);
            return;
        }
        RemoteCalls calls = remoteCalls.computeIfAbsent(link, key -> new RemoteCalls(key, context.createIdOrigin()));
        long callId = ++calls.lastCallId;
        calls.callbacks.add(callId, callback);
        ByteWriter message = link.beginMessage(MessageType.CALL, shard);
        message.writeLong(callId);
        call.writeTo(message);
    }

    /** A write that is sent over a cut link has an unknown outcome. A worker without a serving replica cannot rule out that its site is cut off. */
    private boolean mayBeCutOffFrom(PeerLink link) {
        return NodeIds.getSite(link.getNode()) != context.getSite()
                && !link.hasRecentPong()
                && !replicas.hasServingReplica();
    }

    public void onCall(PeerLink link, int shard, ByteReader message) {
        long callId = message.readLong();
        Consumer<Reply> sender = reply -> {
            ByteWriter writer = link.beginMessage(MessageType.REPLY, shard);
            writer.writeLong(callId);
            reply.writeTo(writer);
        };
        Call call;
        try {
            call = Call.readFrom(message, context.getProtocol());
        } catch (MalformedDataException exception) {
            sender.accept(Reply.createRefusal(
                    Refusal.Kind.CONFLICT,
                    "A replica of shard=%d cannot decode the request, and may run an older release: %s."
                            .formatted(shard, exception.getMessage())));
            return;
        }
        replicas.executeCall(shard, call, sender);
    }

    /** Queues a reply for {@link #deliverReplies}. */
    public void onReply(PeerLink link, ByteReader message) {
        long callId = message.readLong();
        Reply reply = Reply.readFrom(message, context.getProtocol());
        RemoteCalls calls = remoteCalls.get(link);
        Consumer<Reply> callback = calls == null ? null : calls.callbacks.remove(callId);
        if (callback != null) {
            replies.add(reply);
            replyCallbacks.add(callback);
        }
    }

    /** Runs the callbacks of the queued replies together, so that their cache misses overlap. */
    public void deliverReplies() {
        if (replies.isEmpty()) {
            return;
        }
        List<Reply> batch = replies;
        List<Consumer<Reply>> callbacks = replyCallbacks;
        replies = new ArrayList<>(batch.size());
        replyCallbacks = new ArrayList<>(batch.size());
        prefetchSink = Prefetch.readObjects(callbacks);
        for (int index = 0; index < batch.size(); index++) {
            callbacks.get(index).accept(batch.get(index));
        }
    }

    public void onTick() {
        checkQuorum();
        List.copyOf(remoteCalls.values()).forEach(RemoteCalls::checkLink);
        for (int remaining = retries.size(); remaining > 0; remaining--) {
            dispatchCall(retries.remove());
        }
    }

    /** Returns whether this worker has a quorum, and updates {@link #quorumDeadlineNanos}. */
    private boolean checkQuorum() {
        boolean hasQuorum = replicas.hasQuorum();
        quorumDeadlineNanos = hasQuorum
                ? Long.MAX_VALUE
                : Math.min(quorumDeadlineNanos, context.getNowNanos() + QUORUM_TIMEOUT_NANOS);
        return hasQuorum;
    }

    private void dispatchCall(RoutedCall routed) {
        if (!checkQuorum() && !routed.call.isLocalRead()) {
            if (context.getNowNanos() < quorumDeadlineNanos) {
                retries.add(routed);
            } else {
                routed.accept(NO_QUORUM);
            }
            return;
        }
        int site = selectSite(routed);
        if (site != NodeIds.NONE) {
            routed.site = site;
            routed.triedSiteMask |= 1 << site;
            callNode(context.getTopology().getNode(routed.shard, site), routed.shard, routed.call, routed);
            return;
        }
        // The deadline applies only between rounds, because one partly connected replica can use all of the time.
        if (context.getNowNanos() > routed.deadlineNanos) {
            routed.accept(NO_QUORUM);
            return;
        }
        routed.triedSiteMask = 0;
        routed.startBackoff();
        retries.add(routed);
        routed.startFailoverTimeout();
    }

    /** Returns the nearest site that the round has not tried, or {@link NodeIds#NONE}. Degraded nodes come last. */
    private int selectSite(RoutedCall routed) {
        int degradedSite = NodeIds.NONE;
        for (int site : sitesByDistance) {
            if ((routed.triedSiteMask & (1 << site)) == 0
                    && context.getNowNanos()
                            >= Math.min(backoffUntilNanos[routed.shard][site], routed.maxBackoffUntilNanos)) {
                if (!shouldAvoidSite(routed, site)) {
                    return site;
                }
                degradedSite = degradedSite == NodeIds.NONE ? site : degradedSite;
            }
        }
        return degradedSite;
    }

    /** If this node is degraded too, the cause is probably the links to the other sites. */
    private boolean shouldAvoidSite(RoutedCall routed, int site) {
        int node = context.getTopology().getNode(routed.shard, site);
        return node != context.getConfig().node()
                && context.getLinkToReplica(node, routed.shard).isPeerDegraded()
                && !routed.call.isLocalRead()
                && !replicas.isDegraded();
    }

    /** A call across its attempts. */
    private final class RoutedCall implements Consumer<Reply> {
        final int shard;
        final Call call;
        final Consumer<Reply> callback;
        int site;
        /** The sites that the current round has called. */
        int triedSiteMask;

        boolean mayHaveApplied;
        long deadlineNanos = Long.MAX_VALUE;

        /** When the call tries the skipped sites too, because the timeouts of other calls can renew a backoff indefinitely. */
        long maxBackoffUntilNanos = Long.MAX_VALUE;

        RoutedCall(int shard, Call call, Consumer<Reply> callback) {
            this.shard = shard;
            this.call = call;
            this.callback = callback;
        }

        @Override
        public void accept(Reply reply) {
            if (reply instanceof Reply.Failed failed) {
                failOver(failed);
            } else {
                // Only a reused key or a definitive problem refuses an earlier, interrupted attempt too.
                boolean unknown = mayHaveApplied
                        && reply.isProblem()
                        && !(reply instanceof Reply.Executed(MachineResponse response)
                                && (response.isKeyReused() || response.isDefinitive()));
                callback.accept(unknown ? OUTCOME_UNKNOWN : reply);
            }
        }

        void failOver(Reply.Failed failed) {
            startFailoverTimeout();
            backoffUntilNanos[shard][site] = context.getNowNanos() + REPLICA_BACKOFF_NANOS;
            if (!failed.mayHaveApplied()) {
                dispatchCall(this);
            } else if (call.isIdempotent()) {
                mayHaveApplied = call.isWrite();
                retries.add(this);
            } else {
                callback.accept(OUTCOME_UNKNOWN);
            }
        }

        /** Has no effect while the previous backoff lasts. */
        void startBackoff() {
            if (maxBackoffUntilNanos == Long.MAX_VALUE || context.getNowNanos() >= maxBackoffUntilNanos) {
                maxBackoffUntilNanos = context.getNowNanos() + REPLICA_BACKOFF_NANOS;
            }
        }

        void startFailoverTimeout() {
            deadlineNanos = Math.min(deadlineNanos, context.getNowNanos() + FAILOVER_TIMEOUT_NANOS);
        }
    }

    /** The unanswered calls on one link. */
    private static final class RemoteCalls {
        final PeerLink link;
        final IdMap<Consumer<Reply>> callbacks = new IdMap<>();
        int interruptionCount;

        long lastCallId;

        RemoteCalls(PeerLink link, long idOrigin) {
            this.lastCallId = idOrigin;
            this.link = link;
            this.interruptionCount = link.getInterruptionCount();
        }

        void checkLink() {
            if (interruptionCount != link.getInterruptionCount() || !link.isTimely()) {
                interruptionCount = link.getInterruptionCount();
                callbacks.removeIf(_ -> true).forEach(callback -> callback.accept(Reply.Failed.INTERRUPTED));
            } else if (!callbacks.isEmpty()) {
                link.pingIfDue();
            }
        }
    }
}
