package io.sagaledger.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import java.net.SocketAddress;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sets up the connections that peers dial, and keeps their sessions. Used on the event loop. */
final class Acceptor extends ChannelInitializer<Channel> {
    static final String OUTDATED_PEER_REASON =
            "the dialer runs release 0.4.0 or earlier, which cannot share a cluster with a later one; stop all nodes, and start them with the new release (see docs/upgrade.md)";

    private static final Logger LOG = LoggerFactory.getLogger(Acceptor.class);

    /** A refused dialer retries several times a second. */
    private static final long OUTDATED_PEER_LOG_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** Anybody can open such connections, so the oldest is closed before they exhaust the file descriptors. */
    private static final int MAX_UNIDENTIFIED_CONNECTIONS = 128;

    /** Limits how long the signature checks after a reload delay the event loop. */
    private static final int MAX_VERIFICATIONS_PER_CALL = 4;

    private final SequencedSet<Channel> unidentifiedConnections = new LinkedHashSet<>();
    private final TransportConfig config;
    private final DatagramEndpoint endpoint;
    private final FrameReceiver frames;
    private final Map<DatagramHeader, InboundSession> sessions = new ConcurrentHashMap<>();
    private long nextOutdatedPeerLogNanos = System.nanoTime();

    Acceptor(TransportConfig config, DatagramEndpoint endpoint, FrameReceiver frames) {
        this.config = config;
        this.endpoint = endpoint;
        this.frames = frames;
    }

    @Override
    protected void initChannel(Channel channel) {
        unidentifiedConnections.removeIf(connection -> !connection.isOpen());
        unidentifiedConnections.add(channel);
        if (unidentifiedConnections.size() > MAX_UNIDENTIFIED_CONNECTIONS) {
            var _ = unidentifiedConnections.removeFirst().close();
        }
        if (config.tls() != null) {
            channel.pipeline()
                    .addLast(
                            PeerAuthentication.selectTls(config.tls(), channel).createAcceptorHandler(channel.alloc()));
        }
        channel.pipeline().addLast(new StreamRecordDecoder(), new InboundConnection(config, this, channel));
    }

    void reportOutdatedPeer(SocketAddress address) {
        long nowNanos = System.nanoTime();
        if (nowNanos - nextOutdatedPeerLogNanos >= 0) {
            nextOutdatedPeerLogNanos = nowNanos + OUTDATED_PEER_LOG_INTERVAL_NANOS;
            LOG.warn("Refusing the connection from {}: {}", address, OUTDATED_PEER_REASON);
        }
    }

    void closeUntrustedSessions() {
        sessions.values().stream()
                .filter(InboundSession::needsVerification)
                .limit(MAX_VERIFICATIONS_PER_CALL)
                .toList()
                .forEach(InboundSession::closeIfUntrusted);
    }

    /** Returns the peers that have a session. Unlike the other methods, it is thread-safe. */
    Set<Integer> getSourceNodes() {
        return sessions.values().stream().map(InboundSession::getSourceNode).collect(Collectors.toSet());
    }

    /** Returns null if {@code handshake} resumes a session that does not exist, or starts one that does. */
    @Nullable
    InboundSession openSession(Handshake handshake, Channel connection) {
        unidentifiedConnections.remove(connection);
        DatagramHeader header = handshake.getDialerHeader();
        InboundSession existing = sessions.get(header);
        if (handshake.resumesSession()) {
            return existing != null && existing.tryResume(handshake, connection) ? existing : null;
        }
        if (existing != null) {
            return null;
        }
        var session = new InboundSession(
                config, endpoint, frames, handshake, connection, closed -> sessions.remove(header, closed));
        sessions.put(header, session);
        return session;
    }
}
