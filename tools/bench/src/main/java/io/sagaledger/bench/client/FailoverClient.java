package io.sagaledger.bench.client;

import io.netty.channel.EventLoop;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.sagaledger.bench.cluster.Node;
import io.sagaledger.bench.load.Recorder;
import io.sagaledger.client.admin.AdminClient;
import io.sagaledger.client.admin.AdminClient.Readiness;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one principal's operations to all sites. After a 503, a 504, a disconnect or a silent connection it resends the
 * same request at another site. Confined to one event loop.
 */
public final class FailoverClient {
    /** Bounds the generator's memory when the cluster stops reading. Further operations fail without being sent. */
    private static final int MAX_OUTSTANDING_OPERATIONS = 2_000_000;
    /** Keeps an operation from cycling through refusing sites as fast as they answer. */
    private static final long MIN_ATTEMPT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    /** After a longer gap between flushes, answers may be waiting unread in the sockets. */
    private static final long MAX_FLUSH_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Routing by shard gives every node of a site requests in each flush. In a larger site they wait for a later flush. */
    private static final int MAX_ROUTED_WRITES_PER_FLUSH = 3;

    private record Retry(long dueNanos, Operation operation) {}

    private final EventLoop eventLoop;
    private final ClientConfig config;
    private final long operationTimeoutNanos;
    private final BiConsumer<Node, Readiness> failureSink;
    private final NodeSelector selector;
    private final Consumer<String> violationSink;
    private final @Nullable SslContext sslContext;
    private final HistoryFile.@Nullable Recorder history;
    private final @Nullable Connection[] connections;
    private final int flushesPerWrite;
    private final Queue<Retry> retries = new PriorityQueue<>(Comparator.comparingLong(Retry::dueNanos));

    /** The retries that are due at the next flush. A retry storm has too many for a priority queue. */
    private final Queue<Operation> immediateRetries = new ArrayDeque<>();

    private long lastFlushNanos = System.nanoTime();
    private int outstandingCount;
    private long flushCount;

    public FailoverClient(
            EventLoop eventLoop, ClientContext context, ClientConfig config, BiConsumer<Node, Readiness> failureSink) {
        this.eventLoop = eventLoop;
        this.config = config;
        operationTimeoutNanos = config.operationTimeout().toNanos();
        this.failureSink = failureSink;
        violationSink = context.violationSink();
        selector = new NodeSelector(
                context.cluster().getSites(), context.health(), context.homeSiteIndex(), context.shards());
        int nodesPerSite = context.cluster().getSites().getFirst().size();
        flushesPerWrite = context.shards() == null ? 1 : Math.ceilDiv(nodesPerSite, MAX_ROUTED_WRITES_PER_FLUSH);
        sslContext = context.cluster()
                .createSslContext(
                        config.protocol() == Protocol.HTTP2
                                ? ApplicationProtocolNames.HTTP_2
                                : ApplicationProtocolNames.HTTP_1_1);
        HistoryFile historyFile = context.history();
        history = historyFile == null ? null : historyFile.new Recorder();
        connections = new Connection[context.cluster().getNodes().size()];
    }

    /** Buffers the operation until the next {@link #flushConnections}. */
    public void submitOperation(Operation operation, long nowNanos) {
        if (outstandingCount >= MAX_OUTSTANDING_OPERATIONS) {
            operation.onResult(new Result(), nowNanos);
            return;
        }
        outstandingCount++;
        startAttempt(operation, nowNanos);
    }

    /** Starts the retries that are due, writes buffered requests and closes connections that timed out. */
    public void flushConnections(long nowNanos) {
        while (!immediateRetries.isEmpty()) {
            startAttempt(immediateRetries.remove(), nowNanos);
        }
        while (!retries.isEmpty() && retries.element().dueNanos() <= nowNanos) {
            startAttempt(retries.remove().operation(), nowNanos);
        }
        boolean eventLoopStalled = nowNanos - lastFlushNanos > MAX_FLUSH_GAP_NANOS;
        long silenceTimeoutNanos = eventLoopStalled
                ? operationTimeoutNanos
                : config.silenceTimeout().toNanos();
        lastFlushNanos = nowNanos;
        flushCount++;
        for (int nodeIndex = 0; nodeIndex < connections.length; nodeIndex++) {
            Connection connection = connections[nodeIndex];
            if (connection != null && connection.hasTimedOut(nowNanos, silenceTimeoutNanos, operationTimeoutNanos)) {
                connection.close();
            } else if (connection != null && (flushCount + nodeIndex) % flushesPerWrite == 0) {
                connection.flushRequests();
            }
        }
        selector.rotateNodes();
        if (history != null) {
            history.flush();
        }
    }

    public int getOutstandingCount() {
        return outstandingCount;
    }

    private void startAttempt(Operation operation, long nowNanos) {
        int pinnedSiteIndex = operation.getPinnedSiteIndex();
        Node selected = pinnedSiteIndex == Operation.ANY_SITE
                ? selector.selectNode(operation.lastSiteIndex)
                : selector.selectNodeInSite(pinnedSiteIndex);
        Node node = selector.preferReplica(selected, operation.getRequest());
        operation.attemptStartNanos = nowNanos;
        operation.lastSiteIndex = node.siteIndex();
        getConnection(node).writeOperation(operation);
    }

    private Connection getConnection(Node node) {
        Connection connection = connections[node.index()];
        if (connection == null || connection.isClosed()) {
            connection = switch (config.protocol()) {
                case BATCH -> new BatchConnection(node, config, history != null, new ConnectionListener());
                case HTTP2 -> new Http2Connection(node, config, new ConnectionListener());
            };
            connections[node.index()] = connection;
            connection.openChannel(eventLoop, sslContext);
        }
        return connection;
    }

    /** Returns false if the operation gets no further attempt. */
    private boolean scheduleRetry(Node node, Operation operation, Result result, long nowNanos) {
        int status = result.status;
        boolean canRetry = operation.getPinnedSiteIndex() == Operation.ANY_SITE
                && nowNanos - operation.getScheduledNanos() < operationTimeoutNanos;
        if (result.isRefusal()) {
            long delayNanos = operation.onOverloaded(result.code.isEmpty() ? "overloaded" : result.code, nowNanos);
            return canRetry
                    && delayNanos != Operation.NO_RETRY
                    && (delayNanos == 0
                            ? immediateRetries.add(operation)
                            : retries.add(new Retry(nowNanos + delayNanos, operation)));
        }
        operation.mayHaveEffect |= status != Result.NO_QUORUM;
        failureSink.accept(
                node,
                status == Result.NO_RESPONSE ? AdminClient.Readiness.UNREACHABLE : AdminClient.Readiness.NOT_READY);
        if (canRetry) {
            retries.add(new Retry(operation.attemptStartNanos + MIN_ATTEMPT_INTERVAL_NANOS, operation));
        }
        return canRetry;
    }

    private final class ConnectionListener implements Connection.Listener {
        @Override
        public void onAttemptResult(Node node, Operation operation, Result result, long nowNanos) {
            if (history != null) {
                history.recordAttempt(node, operation, result, nowNanos);
            }
            if (!result.isUnavailable() || !scheduleRetry(node, operation, result, nowNanos)) {
                outstandingCount--;
                operation.onResult(result, nowNanos);
            }
        }

        @Override
        public void onInvalidResult(Node node, String message) {
            violationSink.accept("node=%s sent an invalid result: %s".formatted(node.id(), message));
        }
    }
}
