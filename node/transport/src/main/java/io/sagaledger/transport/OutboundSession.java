package io.sagaledger.transport;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.transport.session.Carrier;
import io.sagaledger.transport.session.SessionSender;
import io.sagaledger.transport.session.SessionStatus;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The dialing end of an accepted connection. It runs a {@link SessionSender} on the event loop. */
final class OutboundSession {
    private final Channel connection;
    private final SilenceDetector silence;
    private final SessionSockets sockets;
    private final SessionSender sender;

    /** Null where the kernel's count of retransmissions is unavailable, or does not describe a path between sites. */
    private final @Nullable TcpLossDetector lossDetector;

    private @Nullable ScheduledFuture<?> timer;
    private long timerNanos;

    OutboundSession(
            Channel connection, DatagramEndpoint endpoint, Handshake handshake, boolean wideArea, boolean proxied) {
        this.connection = connection;
        silence = connection.pipeline().get(SilenceDetector.class);
        sockets = new SessionSockets(connection, endpoint, handshake, true, this::onAcknowledgement);
        sender = new SessionSender(sockets, wideArea, System.nanoTime());
        lossDetector = wideArea && !proxied && connection instanceof EpollSocketChannel socket
                ? new TcpLossDetector(socket)
                : null;
        silence.recordInput();
        sender.sendKeepalives(0, System.nanoTime());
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
        silence.recordInput();
        if (lossDetector != null && lossDetector.detectNewLoss()) {
            sender.onStreamLoss(nowNanos);
        }
        sender.onAcknowledgement(carrier, packet, nowNanos);
        flushOutput();
    }

    void flushOutput() {
        if (!connection.isActive()) {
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
            timer = connection.eventLoop().schedule(this::onTimer, delayNanos, TimeUnit.NANOSECONDS);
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
