package io.sagaledger.transport;

import io.netty.channel.Channel;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.transport.session.Carrier;
import io.sagaledger.transport.session.SessionReceiver;
import java.security.MessageDigest;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The accepting end of a session. It outlives its connections, and ends when neither carrier delivers. Used on the event loop. */
final class InboundSession implements SessionSockets.PacketHandler {
    private static final Logger LOG = LoggerFactory.getLogger(InboundSession.class);

    private final TransportConfig config;
    private final Handshake handshake;
    private final String sourceName;
    private final SessionSockets sockets;
    private final SessionReceiver receiver;
    private final IdleTimeout idleTimeout;
    private final Consumer<InboundSession> onClosed;
    private PeerAuthentication authentication;
    private boolean closed;

    InboundSession(
            TransportConfig config,
            DatagramEndpoint endpoint,
            FrameReceiver frames,
            Handshake handshake,
            Channel connection,
            Consumer<InboundSession> onClosed) {
        this.config = config;
        authentication = new PeerAuthentication(config, connection);
        this.handshake = handshake;
        this.onClosed = onClosed;
        int sourceNode = handshake.sourceNode();
        sourceName = config.getNodeName(sourceNode);
        sockets = new SessionSockets(connection, endpoint, handshake, false, this);
        receiver = new SessionReceiver(
                sockets,
                handshake.recoveryId() == config.recoveryId()
                        ? (laneCode, worker, payload) ->
                                frames.onFrame(sourceNode, Lane.fromCode(laneCode), worker, payload)
                        : (laneCode, _, payload) ->
                                frames.onFrameOfOtherRecovery(sourceNode, Lane.fromCode(laneCode), payload),
                config.wideAreaPeers().test(sourceNode),
                System.nanoTime());
        idleTimeout = new IdleTimeout(connection.eventLoop(), config.silenceTimeoutMillis(), this::close);
    }

    int getSourceNode() {
        return handshake.sourceNode();
    }

    /** Replaces the session's connection, unless {@code offered} has another key. */
    boolean tryResume(Handshake offered, Channel connection) {
        if (!MessageDigest.isEqual(offered.datagramKey(), handshake.datagramKey())) {
            return false;
        }
        idleTimeout.recordInput();
        authentication = new PeerAuthentication(config, connection);
        sockets.replaceConnection(connection);
        return true;
    }

    boolean needsVerification() {
        return authentication.needsVerification();
    }

    void closeIfUntrusted() {
        if (!authentication.isTrusted()) {
            LOG.warn("Closing the session from {}: its certificate is no longer trusted", sourceName);
            close();
        }
    }

    @Override
    public void onPacket(Carrier carrier, ByteReader packet) {
        if (closed) {
            return;
        }
        idleTimeout.recordInput();
        try {
            receiver.onPacket(carrier, packet);
        } catch (RuntimeException exception) {
            LOG.warn("Closing the session from {}: {}", sourceName, exception.toString());
            close();
        }
    }

    @Override
    public void onReadComplete(Carrier carrier) {
        receiver.onReadComplete(carrier, System.nanoTime());
        // The endpoint flushes the datagrams of all sessions together.
        if (carrier == Carrier.STREAM) {
            sockets.flushPackets();
        }
    }

    private void close() {
        closed = true;
        idleTimeout.cancel();
        sockets.close();
        onClosed.accept(this);
    }
}
