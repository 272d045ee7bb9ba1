package io.sagaledger.transport.session;

/**
 * Chooses the carrier of each data packet. A clean link uses the stream. After any loss, packets travel as datagrams if those
 * reach the peer, because TCP then lowers its rate to what the loss rate allows: 2.5 Mbit/s at 0.1% and 160 ms.
 */
final class CarrierSelector {
    private static final long HOLD_NANOS = 10_000 * SessionLimits.MILLISECOND_NANOS;

    /** Traffic returns to the stream gradually, because the kernel's congestion window has shrunk meanwhile. */
    private static final long RETURN_NANOS = 20_000 * SessionLimits.MILLISECOND_NANOS;

    private final CarrierMonitor monitor;
    private long lossNanos;
    private double streamCredit;

    CarrierSelector(CarrierMonitor monitor, long nowNanos) {
        this.monitor = monitor;
        lossNanos = nowNanos - HOLD_NANOS - RETURN_NANOS;
    }

    void recordLoss(long nowNanos) {
        lossNanos = nowNanos;
    }

    void startReturnToStream(long nowNanos) {
        lossNanos = nowNanos - HOLD_NANOS;
    }

    boolean isHoldOver(long nowNanos) {
        return nowNanos - lossNanos >= HOLD_NANOS;
    }

    boolean isLinkLossy(long nowNanos) {
        return nowNanos - lossNanos < HOLD_NANOS + RETURN_NANOS || !monitor.isStreamOpen();
    }

    /** Returns whether any data packets travel as datagrams. */
    boolean usesDatagrams(long nowNanos) {
        return isLinkLossy(nowNanos) && monitor.passesFullSizeDatagrams(nowNanos);
    }

    Carrier selectCarrier(long nowNanos) {
        if (!usesDatagrams(nowNanos)) {
            return Carrier.STREAM;
        }
        streamCredit += (double) Math.max(0, nowNanos - lossNanos - HOLD_NANOS) / RETURN_NANOS;
        if (streamCredit < 1) {
            return Carrier.DATAGRAM;
        }
        streamCredit--;
        return Carrier.STREAM;
    }
}
