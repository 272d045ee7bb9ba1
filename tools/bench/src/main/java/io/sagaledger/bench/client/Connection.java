package io.sagaledger.bench.client;

import com.fasterxml.jackson.core.JacksonException;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.sagaledger.bench.cluster.Node;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One socket to one node. It reports a result for every operation written to it, also when it fails. */
abstract class Connection {
    private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);

    /** Receives a connection's events on its event loop. */
    interface Listener {
        void onAttemptResult(Node node, Operation operation, Result result, long nowNanos);

        /** Reports a result that is not valid JSON or that answers no outstanding operation. */
        void onInvalidResult(Node node, String message);
    }

    private final Node node;
    private final Listener listener;
    private final OutstandingTable outstanding = new OutstandingTable();
    private final List<Result> queuedResults = new ArrayList<>();
    private @Nullable Channel channel;
    /** Keeps the compiler from removing the loads of {@link #prefetchOperations}. */
    @SuppressWarnings("unused")
    private long prefetchSink;

    private boolean connected;
    private boolean closed;
    private long lastResultNanos = System.nanoTime();

    Connection(Node node, Listener listener) {
        this.node = node;
        this.listener = listener;
    }

    abstract void addHandlers(ChannelPipeline pipeline);

    /** Buffers the request that has position {@code index} on this connection. */
    abstract void bufferRequest(long index, Operation operation);

    abstract void bufferBatch(long firstIndex, List<? extends Operation> operations);

    abstract boolean hasBufferedRequests();

    abstract void writeBufferedRequests(Channel connectedChannel);

    final void openChannel(EventLoop eventLoop, @Nullable SslContext sslContext) {
        channel = NodeChannels.openChannel(
                eventLoop,
                node,
                sslContext,
                pipeline -> {
                    addHandlers(pipeline);
                    pipeline.addLast(new LifecycleHandler());
                },
                this::close);
    }

    final void writeOperation(Operation operation) {
        bufferRequest(outstanding.addOperation(operation), operation);
    }

    final void writeBatch(List<? extends Operation> operations) {
        long lastIndex = 0;
        for (Operation operation : operations) {
            lastIndex = outstanding.addOperation(operation);
        }
        bufferBatch(lastIndex - operations.size() + 1, operations);
    }

    /** Returns false if requests remain for a later flush. */
    final boolean flushRequests() {
        if (connected && !closed && channel != null) {
            writeBufferedRequests(channel);
        }
        return closed || !hasBufferedRequests();
    }

    final Node getNode() {
        return node;
    }

    final boolean isIdleSince(long nanos) {
        return outstanding.getOldest() == null && lastResultNanos - nanos < 0;
    }

    final boolean isClosed() {
        return closed;
    }

    final boolean hasTimedOut(long nowNanos, long silenceTimeoutNanos, long operationTimeoutNanos) {
        Operation oldest = outstanding.getOldest();
        if (oldest == null) {
            return false;
        }
        long waitNanos = nowNanos - oldest.attemptStartNanos;
        return waitNanos > operationTimeoutNanos
                || Math.min(waitNanos, nowNanos - lastResultNanos) > silenceTimeoutNanos;
    }

    final void close() {
        deliverQueuedResults();
        closed = true;
        NodeChannels.closeChannel(channel);
        long nowNanos = System.nanoTime();
        var noResponse = new Result();
        for (Operation operation = outstanding.removeOldest();
                operation != null;
                operation = outstanding.removeOldest()) {
            listener.onAttemptResult(node, operation, noResponse, nowNanos);
        }
    }

    /** Keeps {@code result}, whose {@code batchIndex} is its operation's position on this connection, for {@link #deliverQueuedResults}. */
    final void queueResult(Result result) {
        queuedResults.add(result);
    }

    final void deliverQueuedResults() {
        prefetchOperations();
        long nowNanos = System.nanoTime();
        try {
            for (Result result : queuedResults) {
                deliverResult(result.batchIndex, result, nowNanos);
            }
        } finally {
            queuedResults.clear();
        }
    }

    /** An operation has left the CPU caches when its result arrives. In a short loop without a virtual call, the cache misses overlap. */
    private void prefetchOperations() {
        long checksum = 0;
        for (int index = 0; index < queuedResults.size(); index++) {
            Operation operation = outstanding.findOperation(queuedResults.get(index).batchIndex);
            checksum += operation == null ? 0 : operation.attemptStartNanos;
        }
        prefetchSink = checksum;
    }

    final void deliverResult(long index, Result result, long nowNanos) {
        lastResultNanos = nowNanos;
        Operation operation = outstanding.removeOperation(index);
        if (operation != null) {
            listener.onAttemptResult(node, operation, result, nowNanos);
        } else if (!closed && result.status != Result.NO_RESPONSE) {
            listener.onInvalidResult(node, "index=%d matches no outstanding operation: %s".formatted(index, result));
        }
    }

    final void closeAfterFailure(Throwable cause) {
        // Socket errors are expected under faults, and the report counts the resulting failovers.
        if (cause instanceof JacksonException) {
            listener.onInvalidResult(node, cause.toString());
        } else if (!closed && !(cause instanceof IOException)) {
            LOGGER.warn("Closing the connection to node={}: {}", node.id(), cause.toString());
        }
        close();
    }

    private final class LifecycleHandler extends ChannelInboundHandlerAdapter {
        @Override
        public void channelActive(ChannelHandlerContext context) {
            connected = true;
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            deliverQueuedResults();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            closeAfterFailure(cause);
        }
    }
}
