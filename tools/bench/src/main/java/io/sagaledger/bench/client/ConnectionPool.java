package io.sagaledger.bench.client;

import io.netty.channel.EventLoop;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.sagaledger.bench.cluster.Node;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One client's connections: one per node or, with HTTP/1.1, one per open request. Confined to one event loop. */
final class ConnectionPool {
    /** Routing by shard gives every node of a site requests in each flush. In a larger site they wait for a later flush. */
    private static final int MAX_ROUTED_WRITES_PER_FLUSH = 3;

    /** After this time, an unused HTTP/1.1 connection is closed, unless it is the last one to its node. A shorter one causes steady TLS handshakes. */
    private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(20);

    /** A bank's connections are checked this seldom while their nodes are healthy, because only the operations' timeout applies then. */
    private static final long HEALTHY_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final EventLoop eventLoop;
    private final ClientContext context;
    private final ClientConfig config;
    private final Connection.Listener listener;
    private final @Nullable SslContext sslContext;
    private final int flushesPerWrite;

    /** By node index, the connections that can take a request, the most recently used last. */
    private final List<Deque<Connection>> availableConnections;

    private final List<Connection> openConnections = new ArrayList<>();
    private final List<Connection> unflushedConnections = new ArrayList<>();
    private final int[] openCountsByNode;
    private final int maxConnectionCount;
    private long flushCount;
    private long nextHealthyCheckNanos = System.nanoTime();

    ConnectionPool(EventLoop eventLoop, ClientContext context, ClientConfig config, Connection.Listener listener) {
        this.eventLoop = eventLoop;
        this.context = context;
        this.config = config;
        this.listener = listener;
        sslContext = context.cluster()
                .getSslContext(
                        config.protocol() == Protocol.HTTP2 || config.protocol() == Protocol.ISO20022
                                ? ApplicationProtocolNames.HTTP_2
                                : ApplicationProtocolNames.HTTP_1_1);
        int nodesPerSite = context.cluster().getSites().getFirst().size();
        flushesPerWrite = context.shards() == null ? 1 : Math.ceilDiv(nodesPerSite, MAX_ROUTED_WRITES_PER_FLUSH);
        openCountsByNode = new int[context.cluster().getNodes().size()];
        maxConnectionCount = config.affinity() == null
                ? Integer.MAX_VALUE
                : config.affinity().maxConnectionCount();
        availableConnections = context.cluster().getNodes().stream()
                .<Deque<Connection>>map(_ -> new ArrayDeque<>(1))
                .toList();
    }

    /** Returns null if the pool is exhausted. Otherwise the caller must write one request to the connection. */
    @Nullable
    Connection acquireConnection(Node node) {
        Deque<Connection> available = availableConnections.get(node.index());
        while (!available.isEmpty() && available.getLast().isClosed()) {
            available.removeLast();
        }
        if (available.isEmpty()) {
            if (openCountsByNode[node.index()] >= maxConnectionCount) {
                return null;
            }
            available.add(openConnection(node));
        }
        Connection connection = config.protocol() == Protocol.HTTP1 ? available.removeLast() : available.getLast();
        if (!connection.hasBufferedRequests()) {
            unflushedConnections.add(connection);
        }
        return connection;
    }

    boolean hasUnflushedRequests() {
        return !unflushedConnections.isEmpty();
    }

    void flushConnections() {
        flushCount++;
        int keptCount = 0;
        for (int index = 0; index < unflushedConnections.size(); index++) {
            Connection connection = unflushedConnections.get(index);
            if ((flushCount + connection.getNode().index()) % flushesPerWrite != 0 || !connection.flushRequests()) {
                unflushedConnections.set(keptCount++, connection);
            }
        }
        while (unflushedConnections.size() > keptCount) {
            unflushedConnections.removeLast();
        }
    }

    /** With {@code eventLoopStalled}, answers may be waiting unread in the sockets, so silence proves nothing. */
    void closeExpiredConnections(long nowNanos, boolean eventLoopStalled) {
        if (config.affinity() != null && nowNanos - nextHealthyCheckNanos < 0 && !hasUnhealthyOrExhaustedNode()) {
            return;
        }
        nextHealthyCheckNanos = nowNanos + HEALTHY_CHECK_INTERVAL_NANOS;
        long operationTimeoutNanos = config.operationTimeout().toNanos();
        // By index, because the result of a closed connection may open another.
        for (int index = 0; index < openConnections.size(); index++) {
            Connection connection = openConnections.get(index);
            boolean expectsResults = !eventLoopStalled
                    && (config.affinity() == null || context.health().failsHealthCheck(connection.getNode()));
            long silenceTimeoutNanos = expectsResults ? config.silenceTimeout().toNanos() : operationTimeoutNanos;
            if (connection.hasTimedOut(nowNanos, silenceTimeoutNanos, operationTimeoutNanos)) {
                connection.close();
            }
        }
        for (Deque<Connection> available : availableConnections) {
            while (available.size() > 1 && available.getFirst().isIdleSince(nowNanos - MAX_IDLE_NANOS)) {
                available.removeFirst().close();
            }
        }
        openConnections.removeIf(Connection::isClosed);
        Arrays.fill(openCountsByNode, 0);
        openConnections.forEach(
                connection -> openCountsByNode[connection.getNode().index()]++);
    }

    private boolean hasUnhealthyOrExhaustedNode() {
        for (int index = 0; index < openCountsByNode.length; index++) {
            int openCount = openCountsByNode[index];
            if (openCount >= maxConnectionCount
                    || (openCount > 0
                            && context.health()
                                    .failsHealthCheck(
                                            context.cluster().getNodes().get(index)))) {
                return true;
            }
        }
        return false;
    }

    private Connection openConnection(Node node) {
        boolean keepRawBody = context.history() != null;
        Connection connection = switch (config.protocol()) {
            case BATCH -> new BatchConnection(node, config, keepRawBody, listener);
            case HTTP2, ISO20022 -> new Http2Connection(node, config, keepRawBody, listener);
            case HTTP1 ->
                new Http1Connection(node, config, keepRawBody, listener, availableConnections.get(node.index())::add);
        };
        openConnections.add(connection);
        openCountsByNode[node.index()]++;
        connection.openChannel(eventLoop, sslContext);
        return connection;
    }
}
