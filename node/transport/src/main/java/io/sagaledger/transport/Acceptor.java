package io.sagaledger.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sets up the connections that peers dial, and keeps their sessions. Used on the event loop. */
final class Acceptor extends ChannelInitializer<Channel> {
    /** Anybody can open such connections, so the oldest is closed before they exhaust the file descriptors. */
    private static final int MAX_UNIDENTIFIED_CONNECTIONS = 128;

    /** Limits how long the signature checks after a reload delay the event loop. */
    private static final int MAX_VERIFICATIONS_PER_CALL = 4;

    private final SequencedSet<Channel> unidentifiedConnections = new LinkedHashSet<>();
    private final TransportConfig config;
    private final DatagramEndpoint endpoint;
    private final FrameReceiver frames;
    private final Map<DatagramHeader, InboundSession> sessions = new ConcurrentHashMap<>();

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
