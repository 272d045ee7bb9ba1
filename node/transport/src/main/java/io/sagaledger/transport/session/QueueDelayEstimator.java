package io.sagaledger.transport.session;

/**
 * Estimates how long packets wait in the network on their way to the receiver. A queue on the way back lengthens the round trip
 * too, but sending less would not shorten it.
 */
final class QueueDelayEstimator {
    private long baseRttNanos = Long.MAX_VALUE;

    /** The transit time without a queue, including the unknown offset between the two clocks. */
    private long baseTransitNanos;

    /**
     * Returns the queue delay of one packet.
     *
     * @param transitNanos the receiver's clock at the packet's arrival, minus the sender's clock at its departure
     */
    long recordSample(long rttNanos, long transitNanos) {
        baseRttNanos = Math.min(baseRttNanos, rttNanos);
        // The delay cannot exceed that of both directions together, which corrects the clocks' drift.
        long delayNanos = Math.clamp(transitNanos - baseTransitNanos, 0, rttNanos - baseRttNanos);
        baseTransitNanos = transitNanos - delayNanos;
        return delayNanos;
    }

    /** Counts {@code delayNanos} as part of the route from now on, whose round trip is {@code rttNanos}. */
    void acceptDelay(long delayNanos, long rttNanos) {
        baseRttNanos = rttNanos;
        baseTransitNanos += delayNanos;
    }

    long getBaseRttNanos() {
        return baseRttNanos;
    }
}
