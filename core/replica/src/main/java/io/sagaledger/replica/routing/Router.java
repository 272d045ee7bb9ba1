package io.sagaledger.replica.routing;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.HostConfig;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.MachineProtocol;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Refusal;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.MessageType;
import io.sagaledger.replica.worker.PeerLink;
import io.sagaledger.replica.worker.WorkerCondition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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
    /** Sites are numbered along their geography, so the difference of two indexes orders them by distance. Of two neighbors, the more central is on the way to most owners. */
    private final int[] sitesByDistance;
    /** By shard and site, the time until which a replica that refused a call is skipped. */
    private final long[][] backoffUntilNanos;

    private final List<ClientSink> clients = new ArrayList<>();
    private final int discardingClient = addClient(DiscardingClient.INSTANCE);
    private final OpenCalls localCalls;
    private final int localSink;

    /** By {@link PeerLink#getIndex}. */
    private final List<@Nullable RemoteCalls> remoteCalls = new ArrayList<>();

    private final ArrayDeque<RoutedCall> retries = new ArrayDeque<>();
    /** Until when calls wait for a lost quorum. It is {@link Long#MAX_VALUE} with a quorum, and has passed before the first one. */
    private long quorumDeadlineNanos = Long.MIN_VALUE;

    private final ResponseRow receivedRow = new ResponseRow();

    public Router(HostContext context, LocalReplicas replicas, ReplyDispatcher replies) {
        this.context = context;
        this.replicas = replicas;
        localCalls = createOpenCalls(context.getSite());
        localSink = replies.addSink(localCalls);
        sitesByDistance = IntStream.range(0, NodeIds.SITE_COUNT)
                .boxed()
                .sorted(Comparator.<Integer>comparingInt(site -> Math.abs(site - context.getSite()))
                        .thenComparingInt(site -> Math.abs(site - NodeIds.SITE_COUNT / 2)))
                .mapToInt(Integer::intValue)
                .toArray();
        backoffUntilNanos = new long[context.getTopology().sharding().getGroupCount()][NodeIds.SITE_COUNT];
        for (long[] bySite : backoffUntilNanos) {
            Arrays.fill(bySite, Long.MIN_VALUE);
        }
    }

    /** Returns the number under which {@link #routeRequest} knows {@code client}. */
    public int addClient(ClientSink client) {
        clients.add(client);
        return clients.size() - 1;
    }

    public ClientSink getClient(int client) {
        return clients.get(client);
    }

    /** Answers {@code requestId} of {@code client}. A first attempt that yields a row allocates nothing. */
    public void routeRequest(RequestRow request, int client, long requestId) {
        int shard = request.getShard();
        boolean isLocalRead = !request.isConfirmed();
        int site = checkQuorum() || isLocalRead ? selectSite(shard, isLocalRead, 0, Long.MAX_VALUE) : NodeIds.NONE;
        if (site == NodeIds.NONE) {
            dispatchCall(new RoutedRequest(request.copy(), clients.get(client), requestId));
            return;
        }
        int node = context.getTopology().getNode(shard, site);
        OpenCalls calls = findOpenCalls(node, shard, request.isWrite());
        if (calls == null) {
            continueRequest(site, request.copy(), clients.get(client), requestId, Reply.Failed.NOT_SERVING);
        } else {
            sendRequest(node, request, calls.addRequest(request, client, requestId));
        }
    }

    /** Like {@link #routeRequest}, for a request whose outcome nobody needs. */
    public void routeWithoutResponse(RequestRow request) {
        routeRequest(request, discardingClient, 0);
    }

    /** Sends a local read to the nearest replica that should answer quickly, for a client that needs no failover. Returns false if there is none. */
    boolean tryRouteOnce(RequestRow read, int client, long requestId) {
        int shard = read.getShard();
        for (int site : sitesByDistance) {
            int node = context.getTopology().getNode(shard, site);
            // As for a write, a link that may be cut is unusable.
            OpenCalls calls = context.getNowNanos() < backoffUntilNanos[shard][site]
                            || shouldAvoidSite(shard, site, WorkerCondition.BYPASSED)
                    ? null
                    : findOpenCalls(node, shard, true);
            if (calls != null) {
                sendRequest(node, read, calls.addRequest(read, client, requestId));
                return true;
            }
        }
        return false;
    }

    /** Returns null if the link to {@code node} is unusable. */
    private @Nullable OpenCalls findOpenCalls(int node, int shard, boolean isWrite) {
        if (isLocal(node, shard)) {
            return localCalls;
        }
        PeerLink link = context.getLinkToReplica(node, shard);
        return checkLink(link, isWrite) ? getOpenCalls(link) : null;
    }

    private void sendRequest(int node, RequestRow request, long callId) {
        int shard = request.getShard();
        if (isLocal(node, shard)) {
            replicas.executeRequest(request, localSink, callId);
            return;
        }
        ByteWriter message = context.getLinkToReplica(node, shard).beginMessage(MessageType.REQUEST_ROW, shard);
        message.writeLong(callId);
        request.writeTo(message);
    }

    private void continueRequest(int site, RequestRow request, ClientSink client, long requestId, Reply firstReply) {
        RoutedCall routed = new RoutedRequest(request, client, requestId);
        routed.recordAttempt(site);
        routed.accept(firstReply);
    }

    /** Calls any replica of {@code shard}. {@code callback} never gets {@link Reply.Failed}. */
    public void callShard(int shard, Call call, Consumer<Reply> callback) {
        dispatchCall(new RoutedCall(shard, false, false, true) {
            @Override
            void sendAttempt(int node) {
                callNode(node, shard, call, this);
            }

            @Override
            void finishCall(Reply reply) {
                callback.accept(reply);
            }
        });
    }

    /** Calls the replica on {@code node}, without failover. */
    public void callNode(int node, int shard, Call call, Consumer<Reply> callback) {
        if (isLocal(node, shard)) {
            replicas.executeCall(shard, call, callback);
            return;
        }
        PeerLink link = context.getLinkToReplica(node, shard);
        if (!checkLink(link, false)) {
            callback.accept(Reply.Failed.NOT_SERVING);
            return;
        }
        ByteWriter message = link.beginMessage(MessageType.CALL, shard);
        message.writeLong(getOpenCalls(link).addCallback(callback));
        call.writeTo(message);
    }

    private boolean isLocal(int node, int shard) {
        HostConfig config = context.getConfig();
        return node == config.node() && context.getTopology().getWorker(shard) == config.worker();
    }

    /** Returns whether a call may use {@code link}, and otherwise probes it. */
    private boolean checkLink(PeerLink link, boolean isWrite) {
        if (!link.isTimely() || link.isBacklogged() || (isWrite && mayBeCutOffFrom(link))) {
            link.pingIfDue();
            return false;
        }
        return true;
    }

    /** A write that is sent over a cut link has an unknown outcome. A worker without a serving replica cannot rule out that its site is cut off. */
    private boolean mayBeCutOffFrom(PeerLink link) {
        return NodeIds.getSite(link.getNode()) != context.getSite()
                && !link.hasRecentPong()
                && !replicas.hasServingReplica();
    }

    private OpenCalls getOpenCalls(PeerLink link) {
        while (remoteCalls.size() <= link.getIndex()) {
            remoteCalls.add(null);
        }
        RemoteCalls remote = remoteCalls.get(link.getIndex());
        if (remote == null) {
            remote = new RemoteCalls(link, createOpenCalls(NodeIds.getSite(link.getNode())));
            remoteCalls.set(link.getIndex(), remote);
        }
        return remote.calls;
    }

    private OpenCalls createOpenCalls(int site) {
        return new OpenCalls(
                context.getProtocol(),
                clients,
                (request, client, requestId, reply) -> continueRequest(site, request, client, requestId, reply),
                context.createIdOrigin());
    }

    /** Reads a {@link MessageType#REPLY}. */
    public void onReply(PeerLink link, ByteReader message) {
        getOpenCalls(link).sendReply(message.readLong(), Reply.readFrom(message, context.getProtocol()));
    }

    /** Reads a {@link MessageType#RESPONSE_ROW}. */
    public void onResponseRow(PeerLink link, ByteReader message) {
        long callId = message.readLong();
        receivedRow.readFrom(message);
        getOpenCalls(link).sendRow(callId, receivedRow);
    }

    public void onTick() {
        checkQuorum();
        // A failover can add a link.
        for (int index = 0; index < remoteCalls.size(); index++) {
            RemoteCalls remote = remoteCalls.get(index);
            if (remote != null) {
                remote.detectInterruption();
            }
        }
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
        if (!checkQuorum() && !routed.isLocalRead) {
            if (context.getNowNanos() < quorumDeadlineNanos) {
                retries.add(routed);
            } else {
                routed.accept(NO_QUORUM);
            }
            return;
        }
        int site = selectSite(routed.shard, routed.isLocalRead, routed.triedSiteMask, routed.maxBackoffUntilNanos);
        if (site != NodeIds.NONE) {
            routed.recordAttempt(site);
            routed.sendAttempt(context.getTopology().getNode(routed.shard, site));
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

    /** Returns the nearest site that the round has not tried, or {@link NodeIds#NONE}. Slow nodes come last. */
    private int selectSite(int shard, boolean isLocalRead, int triedSiteMask, long maxBackoffUntilNanos) {
        int slowSite = NodeIds.NONE;
        for (int site : sitesByDistance) {
            if ((triedSiteMask & (1 << site)) == 0
                    && context.getNowNanos() >= Math.min(backoffUntilNanos[shard][site], maxBackoffUntilNanos)) {
                if (isLocalRead || !shouldAvoidSite(shard, site, WorkerCondition.SLOW)) {
                    return site;
                }
                slowSite = slowSite == NodeIds.NONE ? site : slowSite;
            }
        }
        return slowSite;
    }

    /** If this node is bypassed too, the cause is probably the links to the other sites. */
    private boolean shouldAvoidSite(int shard, int site, WorkerCondition minCondition) {
        int node = context.getTopology().getNode(shard, site);
        return node != context.getConfig().node()
                && context.getLinkToReplica(node, shard).getPeerCondition().compareTo(minCondition) >= 0
                && replicas.getCondition() != WorkerCondition.BYPASSED;
    }

    /** A call across its attempts. */
    private abstract class RoutedCall implements Consumer<Reply> {
        final int shard;
        final boolean isWrite;
        final boolean isLocalRead;
        final boolean isIdempotent;
        int site;
        /** The sites that the current round has called. */
        int triedSiteMask;

        boolean mayHaveApplied;
        long deadlineNanos = Long.MAX_VALUE;

        /** When the call tries the skipped sites too, because the timeouts of other calls can renew a backoff indefinitely. */
        long maxBackoffUntilNanos = Long.MAX_VALUE;

        RoutedCall(int shard, boolean isWrite, boolean isLocalRead, boolean isIdempotent) {
            this.shard = shard;
            this.isWrite = isWrite;
            this.isLocalRead = isLocalRead;
            this.isIdempotent = isIdempotent;
        }

        /** Calls {@code node}, whose reply comes to {@link #accept}. */
        abstract void sendAttempt(int node);

        abstract void finishCall(Reply reply);

        @Override
        public void accept(Reply reply) {
            if (reply instanceof Reply.Failed failed) {
                backoffUntilNanos[shard][site] = context.getNowNanos() + REPLICA_BACKOFF_NANOS;
                failOver(failed);
            } else {
                // Only a reused key or a definitive problem refuses an earlier, interrupted attempt too.
                boolean unknown = mayHaveApplied
                        && reply.isProblem()
                        && !(reply instanceof Reply.Executed(MachineResponse response)
                                && (response.isKeyReused() || response.isDefinitive()));
                finishCall(unknown ? OUTCOME_UNKNOWN : reply);
            }
        }

        void recordAttempt(int calledSite) {
            site = calledSite;
            triedSiteMask |= 1 << calledSite;
        }

        void failOver(Reply.Failed failed) {
            startFailoverTimeout();
            if (!failed.mayHaveApplied()) {
                dispatchCall(this);
            } else if (isIdempotent) {
                mayHaveApplied = isWrite;
                retries.add(this);
            } else {
                finishCall(OUTCOME_UNKNOWN);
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

    /** A request after its first attempt. */
    private final class RoutedRequest extends RoutedCall {
        private final RequestRow request;
        private final ClientSink client;
        private final long requestId;

        /** Keeps {@code request}. */
        RoutedRequest(RequestRow request, ClientSink client, long requestId) {
            super(
                    request.getShard(),
                    request.isWrite(),
                    !request.isConfirmed(),
                    request.getIdempotency() != Idempotency.NONE);
            this.request = request;
            this.client = client;
            this.requestId = requestId;
        }

        @Override
        void failOver(Reply.Failed failed) {
            if (client.needsFailover()) {
                super.failOver(failed);
            } else {
                finishCall(NO_QUORUM);
            }
        }

        @Override
        void sendAttempt(int node) {
            OpenCalls calls = findOpenCalls(node, shard, isWrite);
            if (calls == null) {
                accept(Reply.Failed.NOT_SERVING);
            } else {
                sendRequest(node, request, calls.addCallback(this));
            }
        }

        @Override
        void finishCall(Reply reply) {
            MachineProtocol protocol = context.getProtocol();
            client.sendResponse(
                    requestId, request.decodeRequest(protocol.getRequestFormat()), reply.toResponse(protocol));
        }
    }

    /** The unanswered calls on one link. */
    private static final class RemoteCalls {
        final PeerLink link;
        final OpenCalls calls;
        int interruptionCount;

        RemoteCalls(PeerLink link, OpenCalls calls) {
            this.link = link;
            this.calls = calls;
            interruptionCount = link.getInterruptionCount();
        }

        void detectInterruption() {
            if (interruptionCount != link.getInterruptionCount() || !link.isTimely()) {
                interruptionCount = link.getInterruptionCount();
                calls.interruptCalls();
            } else if (!calls.isEmpty()) {
                link.pingIfDue();
            }
        }
    }
}
