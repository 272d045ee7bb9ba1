package io.sagaledger.consensus;

/** Measures one link: its loss and round trip from heartbeats, and its backlog from how far other frames trail them. */
final class LinkMonitor {
    static final int PERMILLE = 1_000;

    /** The weight of one heartbeat in the loss rate. */
    private static final double LOSS_RATE_GAIN = 1.0 / 32;

    /** A longer gap is an outage or a restart, which the failure detector handles. */
    private static final long MAX_LOSS_GAP = Timeouts.FAILURE_NANOS / Timeouts.HEARTBEAT_NANOS;

    private final NodeTime time;
    private final RecentMinimum roundTripNanos;
    private final RecentMinimum inboundBacklogNanos;
    private Heartbeat latest = Heartbeat.NONE;
    private FrameId latestId = FrameId.NONE;
    private long latestReceiveNanos;
    private long sentCount;
    private double inboundLossRate;

    LinkMonitor(NodeTime time) {
        this.time = time;
        roundTripNanos = new RecentMinimum(time, 250 * Timeouts.MILLISECOND_NANOS);
        // Outlasts the wait for one retransmission, which is no backlog.
        inboundBacklogNanos = new RecentMinimum(time, 100 * Timeouts.MILLISECOND_NANOS);
    }

    void recordHeartbeat(FrameId id, Heartbeat heartbeat) {
        long gap = heartbeat.number() - latest.number();
        if (id.bootNonce() == latestId.bootNonce() && id.sendNanos() <= latestId.sendNanos()) {
            return;
        }
        if (gap > 0 && gap <= MAX_LOSS_GAP) {
            inboundLossRate = 1 - (1 - inboundLossRate) * Math.pow(1 - LOSS_RATE_GAIN, (double) (gap - 1));
            inboundLossRate *= 1 - LOSS_RATE_GAIN;
        }
        latest = heartbeat;
        latestId = id;
        latestReceiveNanos = time.getNanos();
    }

    void recordDataFrame(FrameId id) {
        if (id.bootNonce() == latestId.bootNonce() && !time.hasElapsed(latestReceiveNanos, Timeouts.FAILURE_NANOS)) {
            long expectedNanos = latestReceiveNanos + (id.sendNanos() - latestId.sendNanos());
            inboundBacklogNanos.recordSample(Math.max(0, time.getNanos() - expectedNanos));
        }
    }

    void recordRoundTrip(long sampleNanos) {
        roundTripNanos.recordSample(sampleNanos);
    }

    Heartbeat createHeartbeat(NetworkQuality localQuality, int delayMillis, boolean degraded) {
        return new Heartbeat(
                ++sentCount,
                getInboundLossPermille(),
                toMillis(inboundBacklogNanos.getValue()),
                localQuality,
                delayMillis,
                degraded);
    }

    /** The loss and the backlog are those of the worse direction. */
    NetworkQuality getLinkQuality() {
        return new NetworkQuality(
                toMillis(roundTripNanos.getValue()),
                Math.max(getInboundLossPermille(), Math.min(latest.inboundLossPermille(), PERMILLE)),
                Math.max(toMillis(inboundBacklogNanos.getValue()), latest.inboundBacklogMillis()));
    }

    long getInboundBacklogNanos() {
        return inboundBacklogNanos.getValue();
    }

    /** Returns how long this node's frames wait for the link, as the peer last reported. */
    long getOutboundBacklogNanos() {
        return latest.inboundBacklogMillis() * Timeouts.MILLISECOND_NANOS;
    }

    NetworkQuality getPeerQuality() {
        return latest.senderQuality();
    }

    int getPeerDelayMillis() {
        return latest.senderDelayMillis();
    }

    boolean isPeerDegraded() {
        return latest.senderDegraded();
    }

    private int getInboundLossPermille() {
        return (int) (inboundLossRate * PERMILLE);
    }

    private static int toMillis(long nanos) {
        return Math.clamp(nanos / Timeouts.MILLISECOND_NANOS, 0, Integer.MAX_VALUE);
    }
}
