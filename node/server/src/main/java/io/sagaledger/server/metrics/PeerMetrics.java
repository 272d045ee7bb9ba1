package io.sagaledger.server.metrics;

import io.sagaledger.server.adapter.FrameDispatcher;
import io.sagaledger.transport.PeerTransport;

/** The metrics of the links to other nodes. */
public final class PeerMetrics {
    private volatile boolean degraded;
    private volatile long linkBacklogNanos;

    public void registerPeerTraffic(MetricRegistry registry, PeerTransport transport, FrameDispatcher frames) {
        registry.addCounter(
                "peer_sent_frames",
                "Frames queued for peers",
                () -> transport.getMetrics().sentFrameCount());
        registry.addCounter(
                "peer_sent_bytes",
                "Bytes queued for peers",
                () -> transport.getMetrics().sentBytes());
        registry.addCounter(
                "peer_dropped_frames",
                "Frames dropped at a full send or receive queue",
                () -> transport.getMetrics().droppedFrameCount() + frames.getDroppedFrameCount());
        registry.addGauge(
                "peer_lossy_links",
                "Peers that get data as datagrams, because packets were lost in the last 30 s",
                () -> transport.getMetrics().lossyPeerCount());
        registry.addGauge(
                "peer_udp_blocked_links",
                "Connected peers in other sites that no full-size datagram reaches",
                () -> transport.getMetrics().datagramBlockedPeerCount());
        registry.addGauge(
                "peer_tcp_blocked_links",
                "Peers that only datagrams reach",
                () -> transport.getMetrics().streamBlockedPeerCount());
        registry.addCounter(
                "peer_tcp_timeouts",
                "Connections to peers that were replaced because they delivered nothing",
                () -> transport.getMetrics().streamTimeoutCount());
        registry.addGauge(
                "peer_backlog_seconds",
                "How long new entries wait for the links that a majority needs",
                () -> linkBacklogNanos / 1e9);
        registry.addGauge(
                "degraded",
                "1 while the node leads no shard, because it is slow, loses packets or stalled recently",
                () -> degraded ? 1 : 0);
    }

    /** Called by the consensus thread. */
    public void recordLinkHealth(boolean nodeDegraded, long backlogNanos) {
        degraded = nodeDegraded;
        linkBacklogNanos = backlogNanos;
    }
}
