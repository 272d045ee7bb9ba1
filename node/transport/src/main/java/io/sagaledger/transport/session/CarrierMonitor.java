package io.sagaledger.transport.session;

/**
 * Decides which carriers work. Each is judged only by its own packets, and small datagrams say nothing about large ones, because a
 * firewall or a wrong MTU can drop either kind alone and without notice.
 *
 * <p>The stream and the full-size datagrams are timed by the send time of the newest acknowledged packet instead of the clock, so a
 * pause of either process, or a queue that all packets share, is no failure.
 */
final class CarrierMonitor {
    /** Exceeds the longest round trip by the time of a dozen probes. */
    private static final long DATAGRAM_TIMEOUT_NANOS = 600 * SessionLimits.MILLISECOND_NANOS;

    /** With a round trip, this is less than the time after which a peer without heartbeats counts as failed. */
    private static final long DATAGRAM_OVERDUE_NANOS = 175 * SessionLimits.MILLISECOND_NANOS;

    /** Exceeds two keepalive intervals, because the receiver does not answer every packet. */
    private static final long STREAM_TIMEOUT_NANOS = 1_000 * SessionLimits.MILLISECOND_NANOS;

    /** The time since the earliest of the events that have not been cleared. */
    private static final class PendingTimer {
        private boolean running;
        private long startNanos;

        void startIfStopped(long nowNanos) {
            if (!running) {
                running = true;
                startNanos = nowNanos;
            }
        }

        void stop() {
            running = false;
        }

        boolean exceeds(long durationNanos, long nowNanos) {
            return running && nowNanos - startNanos > durationNanos;
        }
    }

    private final PendingTimer unansweredDatagram = new PendingTimer();
    private final PendingTimer unansweredSizeProbe = new PendingTimer();
    private final PendingTimer unansweredStream = new PendingTimer();
    private final PendingTimer streamStall = new PendingTimer();
    private boolean datagramAnswered;
    private boolean sizeProbeAnswered;
    private boolean streamOpen = true;
    private long newestDeliveredNanos;

    CarrierMonitor(long nowNanos) {
        newestDeliveredNanos = nowNanos;
    }

    void recordSentPacket(Carrier carrier, long nowNanos) {
        (carrier == Carrier.DATAGRAM ? unansweredDatagram : unansweredStream).startIfStopped(nowNanos);
    }

    void recordSentSizeProbe(long nowNanos) {
        unansweredSizeProbe.startIfStopped(nowNanos);
    }

    /** Records an acknowledgement that arrived on {@code carrier}. {@code deliveredNanos} is the send time of its newest packet. */
    void recordAcknowledgement(Carrier carrier, boolean includesSizeProbe, long deliveredNanos, long nowNanos) {
        newestDeliveredNanos = deliveredNanos;
        if (includesSizeProbe) {
            sizeProbeAnswered = true;
            unansweredSizeProbe.stop();
        }
        if (carrier == Carrier.STREAM) {
            setStreamOpen(true);
            return;
        }
        datagramAnswered = true;
        unansweredDatagram.stop();
        if (unansweredStream.exceeds(STREAM_TIMEOUT_NANOS, newestDeliveredNanos)) {
            streamStall.startIfStopped(nowNanos);
        }
    }

    void setStreamOpen(boolean open) {
        streamOpen = open;
        unansweredStream.stop();
        streamStall.stop();
    }

    boolean isStreamOpen() {
        return streamOpen;
    }

    /** A receiver that resumes can answer its datagrams first, so the stream must stay silent after its timeout was noticed. */
    boolean isStreamStalled() {
        return streamOpen && streamStall.exceeds(STREAM_TIMEOUT_NANOS / 2, newestDeliveredNanos);
    }

    /** Returns whether at least small datagrams reach the peer and its answers return. */
    boolean passesSmallDatagrams(long nowNanos) {
        return datagramAnswered && !unansweredDatagram.exceeds(DATAGRAM_TIMEOUT_NANOS, nowNanos);
    }

    boolean passesFullSizeDatagrams(long nowNanos) {
        return passesSmallDatagrams(nowNanos)
                && sizeProbeAnswered
                && !unansweredSizeProbe.exceeds(DATAGRAM_TIMEOUT_NANOS, newestDeliveredNanos);
    }

    boolean isDatagramAnswerOverdue(long nowNanos) {
        return unansweredDatagram.exceeds(DATAGRAM_OVERDUE_NANOS, nowNanos);
    }

    /** Returns whether a size probe was overtaken, so that more are needed to tell random loss from a size limit. */
    boolean needsSizeProbe(long nowNanos) {
        return unansweredSizeProbe.exceeds(0, newestDeliveredNanos) && passesFullSizeDatagrams(nowNanos);
    }
}
