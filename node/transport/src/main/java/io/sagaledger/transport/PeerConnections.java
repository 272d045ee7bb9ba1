package io.sagaledger.transport;

import io.netty.channel.EventLoop;
import io.sagaledger.transport.session.SessionStatus;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connections that this node dials to one peer. */
final class PeerConnections {
    private static final Logger LOG = LoggerFactory.getLogger(PeerConnections.class);

    /** How many consecutive checks must find a connection without datagrams before that is logged. A session to a silent peer ends earlier. */
    private static final int CHECKS_BEFORE_WARNING = 50;

    private final Map<ConnectionType, OutboundLink> links = new EnumMap<>(ConnectionType.class);
    private final OutboundLink interactive;
    private final EventLoop eventLoop;
    private final TransportConfig config;
    private final int node;
    private int blockedCheckCount;

    PeerConnections(TransportConfig config, Dialer dialer, EventLoop eventLoop, BulkPacer bulkPacer, int node) {

        this.config = config;
        this.eventLoop = eventLoop;
        this.node = node;
        for (ConnectionType type : ConnectionType.values()) {
            links.put(type, new OutboundLink(dialer, eventLoop, bulkPacer, node, type));
        }
        interactive = getLink(ConnectionType.INTERACTIVE);
    }

    /** Returns false if {@code frame} was dropped. Thread-safe. */
    boolean enqueueFrame(OutboundFrame frame) {
        if (frame.lane().getConnectionType() != ConnectionType.HEARTBEAT) {
            return getLink(frame.lane().getConnectionType()).enqueueFrame(frame);
        }
        try {
            eventLoop.execute(() -> sendHeartbeat(frame));
            return true;
        } catch (RejectedExecutionException _) {
            return false;
        }
    }

    private void sendHeartbeat(OutboundFrame frame) {
        if (interactive.trySendDatagram(frame) || interactive.getPeerDescription() == null) {
            return;
        }
        OutboundLink heartbeats = getLink(ConnectionType.HEARTBEAT);
        heartbeats.enqueueFrame(frame);
        if (heartbeats.getPeerDescription() == null) {
            // Dialing takes longer than the peer waits for a heartbeat.
            interactive.enqueueFrame(frame);
        }
    }

    OutboundLink getLink(ConnectionType type) {
        return Objects.requireNonNull(links.get(type));
    }

    /** Returns whether the peer is in another site and accepts connections, but no full-size datagram reaches it. Thread-safe. */
    boolean isDatagramPathBlocked() {
        return config.wideAreaPeers().test(node)
                && interactive.getStatus().hasStream()
                && !interactive.getStatus().hasDatagramPath();
    }

    /** Returns whether the link loses packets while {@link #isDatagramPathBlocked}. Thread-safe. */
    boolean hasUnrepairedLoss() {
        return isDatagramPathBlocked() && interactive.getStatus().lossy();
    }

    /** Returns whether only datagrams reach the peer. Thread-safe. */
    boolean isStreamBlocked() {
        SessionStatus status = interactive.getStatus();
        return interactive.getPeerDescription() != null && status.hasDatagramPath() && !status.hasStream();
    }

    /** Thread-safe. */
    long getTimeoutCount() {
        return links.values().stream().mapToLong(OutboundLink::getTimeoutCount).sum();
    }

    /** Thread-safe. */
    boolean isLossy() {
        return interactive.getStatus().usesDatagrams();
    }

    /** A node that is not {@code listening} yet has no UDP socket. */
    void maintainConnections(boolean listening) {
        links.values().forEach(link -> link.maintainConnection(config.getKeepaliveIntervalNanos()));
        blockedCheckCount =
                listening && isDatagramPathBlocked() ? Math.min(blockedCheckCount, CHECKS_BEFORE_WARNING) + 1 : 0;
        if (blockedCheckCount == CHECKS_BEFORE_WARNING) {
            LOG.warn(
                    "No UDP datagram reaches {} at full size, so packet loss will lower the throughput. Allow UDP packets of 1,280 bytes between the peer ports of all sites.",
                    config.getNodeName(node));
        }
    }

    void closeConnections() {
        links.values().forEach(OutboundLink::closeSession);
    }
}
