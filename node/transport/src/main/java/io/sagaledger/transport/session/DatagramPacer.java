package io.sagaledger.transport.session;

/** Spreads a window of datagrams over most of a round trip, because a burst would overflow a router's or the receiver's buffer. */
final class DatagramPacer {
    /** The datagrams of this much time may be sent together. */
    private static final long BURST_NANOS = 2 * SessionLimits.MILLISECOND_NANOS;

    private static final double ROUND_TRIP_FRACTION = 0.8;

    /** A sender that runs late may use this much of the time that it missed. Otherwise long cycles would lower its rate. */
    private static final long MAX_CREDIT_NANOS = 50 * SessionLimits.MILLISECOND_NANOS;

    private long nextSendNanos;
    private boolean delaying;

    DatagramPacer(long nowNanos) {
        nextSendNanos = nowNanos;
    }

    /** Returns how long the next datagram must wait, or 0. */
    long getDelayNanos(long nowNanos) {
        long aheadNanos = nextSendNanos - nowNanos;
        delaying |= aheadNanos > BURST_NANOS;
        return aheadNanos <= BURST_NANOS ? 0 : aheadNanos - BURST_NANOS / 2;
    }

    /** Records that no datagram waits for this pacer, so that the time from now on earns no credit. */
    void recordIdle() {
        delaying = false;
    }

    void recordDatagram(int byteCount, long windowBytes, long rttNanos, long nowNanos) {
        nextSendNanos = nowNanos
                + Math.max(delaying ? -MAX_CREDIT_NANOS : 0, nextSendNanos - nowNanos)
                + (long) (ROUND_TRIP_FRACTION * byteCount * rttNanos / windowBytes);
    }
}
