package io.sagaledger.transport;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.transport.OutboundConnection.Failure;
import io.sagaledger.transport.session.Carrier;
import io.sagaledger.transport.session.SessionSender;
import io.sagaledger.transport.session.SessionStatus;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The dialing end of a session, which outlives its connections. It runs a {@link SessionSender} on the event loop. */
final class OutboundSession {
    private final TransportConfig config;
    private final EventLoop eventLoop;
    private final Handshake handshake;
    private final IdleTimeout idleTimeout;
    private final SessionSockets sockets;
    private final SessionSender sender;
    private final BiConsumer<Failure, String> onFailed;

    /** Whether the kernel's count of retransmissions describes a path between sites. */
    private final boolean detectsStreamLoss;

    private @Nullable TcpLossDetector lossDetector;
    private @Nullable ScheduledFuture<?> timer;
    private PeerAuthentication authentication;
    private long timerNanos;
    private boolean closed;

    /** {@code onFailed} must close the session. */
    OutboundSession(
            TransportConfig config,
            Channel connection,
            DatagramEndpoint endpoint,
            Handshake handshake,
            boolean wideArea,
            BiConsumer<Failure, String> onFailed) {
        this.config = config;
        authentication = new PeerAuthentication(config, connection);
        this.handshake = handshake;
        this.onFailed = onFailed;
        eventLoop = connection.eventLoop();
        long timeoutMillis = config.silenceTimeoutMillis();
        idleTimeout = new IdleTimeout(
                eventLoop,
                timeoutMillis,
                () -> onFailed.accept(Failure.TIMEOUT, "nothing received for timeoutMillis=" + timeoutMillis));
        sockets = new SessionSockets(connection, endpoint, handshake, true, this::onAcknowledgement);
        sender = new SessionSender(sockets, wideArea, System.nanoTime());
        detectsStreamLoss = wideArea
                && config.proxyAddresses().apply(handshake.destinationNode()).isEmpty();
        startStream(connection);
    }

    Handshake getResumptionHandshake() {
        return handshake.toResumption();
    }

    void closeStream() {
        sockets.closeConnection();
        lossDetector = null;
        sender.onStreamClosed();
    }

    PeerAuthentication getAuthentication() {
        return authentication;
    }

    /** {@code renewed} tells that the previous connection had not failed. */
    void resumeStream(Channel connection, boolean renewed) {
        authentication = new PeerAuthentication(config, connection);
        sockets.replaceConnection(connection);
        idleTimeout.recordInput();
        if (renewed) {
            sender.onStreamRenewed(System.nanoTime());
        } else {
            sender.onStreamOpened(System.nanoTime());
        }
        startStream(connection);
    }

    private void startStream(Channel connection) {
        lossDetector = detectsStreamLoss && connection instanceof EpollSocketChannel socket
                ? TcpLossDetector.createForSocket(socket)
                : null;
        sender.sendKeepalives(0, System.nanoTime());
    }

    boolean isStreamStalled() {
        return sender.isStreamStalled();
    }

    boolean needsNewStream() {
        return sender.needsNewStream(System.nanoTime());
    }

    boolean isAnsweringDatagrams() {
        return sender.isAnsweringDatagrams(System.nanoTime());
    }

    boolean hasDeliveredSince(long sendNanos) {
        return sender.hasDeliveredSince(sendNanos);
    }

    void close() {
        closed = true;
        idleTimeout.cancel();
        sockets.close();
    }

    void addFrame(OutboundFrame frame) {
        sender.addFrame(frame.lane().getCode(), frame.worker(), frame.payload(), System.nanoTime());
    }

    boolean trySendDatagram(OutboundFrame frame) {
        boolean sent = sender.trySendUnreliableFrame(
                frame.lane().getCode(), frame.worker(), frame.payload(), System.nanoTime());
        sockets.flushPackets();
        return sent;
    }

    void sendKeepalives(long idleNanos) {
        sender.sendKeepalives(idleNanos, System.nanoTime());
        flushOutput();
    }

    void onAcknowledgement(Carrier carrier, ByteReader packet) {
        long nowNanos = System.nanoTime();
        idleTimeout.recordInput();
        if (lossDetector != null
                && lossDetector.detectNewLoss(sender.getStatus(nowNanos).hasDatagramPath())) {
            sender.onStreamLoss(nowNanos);
        }
        try {
            sender.onAcknowledgement(carrier, packet, nowNanos);
        } catch (RuntimeException exception) {
            onFailed.accept(Failure.CLOSED, exception.toString());
        }
        flushOutput();
    }

    void flushOutput() {
        if (closed) {
            return;
        }
        long nowNanos = System.nanoTime();
        long delayNanos = sender.flushOutput(nowNanos);
        sockets.flushPackets();
        if (delayNanos != Long.MAX_VALUE && (timer == null || nowNanos + delayNanos - timerNanos < 0)) {
            if (timer != null) {
                timer.cancel(false);
            }
            timerNanos = nowNanos + delayNanos;
            timer = eventLoop.schedule(this::onTimer, delayNanos, TimeUnit.NANOSECONDS);
        }
    }

    private void onTimer() {
        timer = null;
        flushOutput();
    }

    long getQueuedBytes() {
        return sender.getQueuedBytes();
    }

    SessionStatus getStatus() {
        return sender.getStatus(System.nanoTime());
    }
}
