package io.sagaledger.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the frames of one lane to one peer, dialing on demand. A frame is written to at most
 * one connection, so it can be lost but never duplicated. All methods except {@link #enqueueFrame} run on the event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, and onClosed handles that.
final class OutboundLink {
    static final long MAX_QUEUED_BYTES = 48L << 20;

    private static final Logger LOG = LoggerFactory.getLogger(OutboundLink.class);
    private static final long REDIAL_DELAY_MILLIS = 100;
    private static final int QUEUE_CHUNK_SIZE = 256;

    private final Dialer dialer;
    private final EventLoop eventLoop;
    private final Executor writeExecutor;
    private final int node;
    private final Lane lane;
    private final Queue<Frame> queue = new MpscUnboundedArrayQueue<>(QUEUE_CHUNK_SIZE);
    private final AtomicLong queuedBytes = new AtomicLong();
    private final AtomicBoolean drainScheduled = new AtomicBoolean();

    private volatile State state = State.DISCONNECTED;
    private @Nullable Channel channel;
    private boolean wroteSinceKeepalive;
    private @Nullable String reportedFailure;

    private enum State {
        DISCONNECTED,
        CONNECTING,
        ESTABLISHED,
        BACKING_OFF
    }

    OutboundLink(Dialer dialer, EventLoop eventLoop, Executor writeExecutor, int node, Lane lane) {
        this.dialer = dialer;
        this.eventLoop = eventLoop;
        this.writeExecutor = writeExecutor;
        this.node = node;
        this.lane = lane;
    }

    /** Returns false, dropping {@code frame}, if the queue is full or the transport is closed. */
    boolean enqueueFrame(Frame frame) {
        if (queuedBytes.get() >= MAX_QUEUED_BYTES) {
            return false;
        }
        queuedBytes.addAndGet(frame.getEncodedSize());
        queue.add(frame);
        try {
            if (!drainScheduled.getAndSet(true)) {
                writeExecutor.execute(this::drainQueue);
            }
            return true;
        } catch (RejectedExecutionException _) {
            return false;
        }
    }

    boolean isEstablished() {
        return state == State.ESTABLISHED;
    }

    void maintainConnection() {
        if (state == State.DISCONNECTED && lane == Lane.SHARD && !eventLoop.isShuttingDown()) {
            // Requests fail over to any node, and must not then wait several round trips for a connection.
            openConnection();
        } else if (state == State.ESTABLISHED && !wroteSinceKeepalive && channel != null) {
            channel.writeAndFlush(Frame.KEEPALIVE.encode(channel.alloc()));
        }
        wroteSinceKeepalive = false;
    }

    void closeConnection() {
        if (channel != null) {
            channel.close();
        }
    }

    private void drainQueue() {
        drainScheduled.set(false);
        if (queue.isEmpty() || eventLoop.isShuttingDown()) {
            return;
        }
        if (state == State.DISCONNECTED) {
            openConnection();
        } else if (state == State.ESTABLISHED) {
            writeFrames(Objects.requireNonNull(channel));
        }
    }

    private void writeFrames(Channel target) {
        while (target.isWritable() && !queue.isEmpty()) {
            target.write(removeFrame().encode(target.alloc()), target.voidPromise());
        }
        wroteSinceKeepalive = true;
        target.flush();
    }

    private Frame removeFrame() {
        Frame frame = queue.remove();
        queuedBytes.addAndGet(-frame.getEncodedSize());
        return frame;
    }

    private void openConnection() {
        state = State.CONNECTING;
        Connection connection = new Connection();
        ChannelFuture connected = dialer.dialPeer(node, lane, connection);
        channel = connected.channel();
        connected.addListener(_ -> {
            if (connected.isSuccess()) {
                connected.channel().closeFuture().addListener(_ -> onClosed(connection.closeReason));
            } else {
                onClosed("cannot connect: " + connected.cause().getMessage());
            }
        });
    }

    private void onClosed(String reason) {
        channel = null;
        state = State.BACKING_OFF;
        // Senders retransmit what they still need; a backlog would only delay that after the outage.
        for (int count = queue.size(); count > 0; count--) {
            removeFrame();
        }
        if (eventLoop.isShuttingDown()) {
            return;
        }
        if (!reason.equals(reportedFailure)) {
            reportedFailure = reason;
            LOG.warn("No {} connection to {}: {}", lane, dialer.getNodeName(node), reason);
        }
        eventLoop.schedule(this::endBackoff, REDIAL_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void endBackoff() {
        state = State.DISCONNECTED;
        drainQueue();
    }

    private void onEstablished() {
        state = State.ESTABLISHED;
        if (reportedFailure != null) {
            reportedFailure = null;
            LOG.info("Established the {} connection to {}", lane, dialer.getNodeName(node));
        }
        drainQueue();
    }

    /** Reads the acceptor's confirmations on one connection. */
    private final class Connection extends SimpleChannelInboundHandler<Frame> {
        private String closeReason = "the connection was closed";

        @Override
        protected void channelRead0(ChannelHandlerContext context, Frame frame) {
            if (frame.payload().length > 0) {
                closeReason =
                        "refused: " + new String(frame.payload(), StandardCharsets.UTF_8).replaceAll("\\P{Print}", "?");
                context.close();
            } else if (state == State.CONNECTING) {
                onEstablished();
            }
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            if (context.channel().isWritable()) {
                // This event can fire inside flush, where a nested flush has no effect.
                eventLoop.execute(OutboundLink.this::drainQueue);
            }
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof SslHandshakeCompletionEvent completion && !completion.isSuccess()) {
                Throwable cause = completion.cause();
                closeReason = "the TLS handshake failed: " + Objects.requireNonNullElse(cause.getCause(), cause);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            closeReason = cause.toString();
            context.close();
        }
    }
}
