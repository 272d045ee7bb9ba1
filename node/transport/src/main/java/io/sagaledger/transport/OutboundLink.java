package io.sagaledger.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.sagaledger.transport.session.Carrier;
import io.sagaledger.transport.session.SessionStatus;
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
 * Maintains one connection to one peer, dialing on demand. A frame enters at most one session, so it can be lost but never
 * duplicated. Unless stated, methods run on the event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, and onClosed handles that.
final class OutboundLink {
    static final long MAX_QUEUED_BYTES = 48L << 20;

    private static final Logger LOG = LoggerFactory.getLogger(OutboundLink.class);
    private static final long REDIAL_DELAY_MILLIS = 100;
    private static final int QUEUE_CHUNK_SIZE = 256;

    private final Dialer dialer;
    private final EventLoop eventLoop;
    private final int node;
    private final ConnectionType type;
    private final Queue<OutboundFrame> queue = new MpscUnboundedArrayQueue<>(QUEUE_CHUNK_SIZE);
    private final AtomicLong queuedBytes = new AtomicLong();
    private final DrainTask immediateDrain;
    private final DrainTask shardDrain;
    private volatile long sessionQueuedBytes;
    private volatile byte @Nullable [] peerDescription;
    private volatile SessionStatus status = SessionStatus.NONE;
    private @Nullable Channel channel;
    private @Nullable OutboundSession session;
    private boolean backingOff;
    private @Nullable String reportedFailure;

    /** {@code shardExecutor} runs the writes that frames of {@link Lane#SHARD} cause. */
    OutboundLink(Dialer dialer, EventLoop eventLoop, Executor shardExecutor, int node, ConnectionType type) {
        this.dialer = dialer;
        this.eventLoop = eventLoop;
        this.node = node;
        this.type = type;
        immediateDrain = new DrainTask(eventLoop);
        shardDrain = new DrainTask(shardExecutor);
    }

    /** Returns false, dropping {@code frame}, if the queue is full or the transport is closed. Thread-safe. */
    boolean enqueueFrame(OutboundFrame frame) {
        if (queuedBytes.get() + sessionQueuedBytes >= MAX_QUEUED_BYTES) {
            return false;
        }
        queuedBytes.addAndGet(frame.payload().length);
        queue.add(frame);
        return (frame.lane() == Lane.SHARD ? shardDrain : immediateDrain).trySchedule();
    }

    boolean trySendDatagram(OutboundFrame frame) {
        return session != null && session.trySendDatagram(frame);
    }

    /** Returns null unless the connection is established. Thread-safe. */
    byte @Nullable [] getPeerDescription() {
        return peerDescription;
    }

    /** Returns the status at the last {@link #maintainConnection}. Thread-safe. */
    SessionStatus getStatus() {
        return status;
    }

    void maintainConnection(long keepaliveNanos) {
        if (session != null) {
            status = session.getStatus();
            sessionQueuedBytes = session.getQueuedBytes();
            session.sendKeepalives(keepaliveNanos);
        } else if (type == ConnectionType.INTERACTIVE) {
            openConnectionIfClosed();
        }
    }

    void closeConnection() {
        if (channel != null) {
            channel.close();
        }
    }

    private void drainQueue() {
        OutboundSession current = session;
        if (current != null) {
            for (int count = queue.size(); count > 0; count--) {
                current.addFrame(removeFrame());
            }
            current.flushOutput();
            sessionQueuedBytes = current.getQueuedBytes();
        } else if (!queue.isEmpty()) {
            openConnectionIfClosed();
        }
    }

    private OutboundFrame removeFrame() {
        OutboundFrame frame = queue.remove();
        queuedBytes.addAndGet(-frame.payload().length);
        return frame;
    }

    private void openConnectionIfClosed() {
        if (channel != null || backingOff || eventLoop.isShuttingDown()) {
            return;
        }
        var connection = new Connection(dialer.createHandshake(node));
        ChannelFuture connected = dialer.dialPeer(connection.handshake, connection);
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
        session = null;
        peerDescription = null;
        status = SessionStatus.NONE;
        sessionQueuedBytes = 0;
        backingOff = true;
        // Senders retransmit what they still need; a backlog would only delay that after the outage.
        for (int count = queue.size(); count > 0; count--) {
            removeFrame();
        }
        if (eventLoop.isShuttingDown()) {
            return;
        }
        if (!reason.equals(reportedFailure)) {
            reportedFailure = reason;
            LOG.warn("No {} connection to {}: {}", type, dialer.getNodeName(node), reason);
        }
        eventLoop.schedule(this::endBackoff, REDIAL_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void endBackoff() {
        backingOff = false;
        drainQueue();
    }

    private void onAccepted(OutboundSession opened, byte[] description) {
        session = opened;
        peerDescription = description;
        if (reportedFailure != null) {
            reportedFailure = null;
            LOG.info("Established the {} connection to {}", type, dialer.getNodeName(node));
        }
        drainQueue();
    }

    /** Has at most one call of {@link #drainQueue} waiting in an executor. */
    private final class DrainTask implements Runnable {
        private final Executor executor;
        private final AtomicBoolean scheduled = new AtomicBoolean();

        DrainTask(Executor executor) {
            this.executor = executor;
        }

        boolean trySchedule() {
            try {
                if (!scheduled.getAndSet(true)) {
                    executor.execute(this);
                }
                return true;
            } catch (RejectedExecutionException _) {
                return false;
            }
        }

        @Override
        public void run() {
            scheduled.set(false);
            drainQueue();
        }
    }

    /** Reads the acceptor's records on one connection. */
    private final class Connection extends SimpleChannelInboundHandler<StreamRecord> {
        private final Handshake handshake;
        private String closeReason = "the connection was closed";

        Connection(Handshake handshake) {
            this.handshake = handshake;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, StreamRecord record) {
            if (!context.channel().isOpen()) {
                return;
            }
            if (session != null) {
                session.onAcknowledgement(Carrier.STREAM, record.payload());
            } else if (record.type() == StreamRecord.ACCEPTANCE) {
                onAccepted(dialer.createSession(context.channel(), handshake, type), record.copyPayload());
            } else {
                closeReason = "refused: "
                        + new String(record.copyPayload(), StandardCharsets.UTF_8).replaceAll("\\P{Print}", "?");
                context.close();
            }
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            if (context.channel().isWritable()) {
                // This event can fire inside flush, where a nested flush has no effect.
                immediateDrain.trySchedule();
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
