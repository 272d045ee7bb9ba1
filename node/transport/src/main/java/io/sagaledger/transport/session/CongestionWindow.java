package io.sagaledger.transport.session;

/**
 * How many bytes a sender may have in flight. It shrinks when a queue builds in the network, because heartbeats pass through the
 * same queue. The excess then waits in the sender, where it slows admission. Random loss says nothing about capacity, so a lost
 * packet counts only together with a queue, or at a rate that no working link has.
 *
 * <p>Decisions are made once per round trip, and need two consecutive rounds, so a pause of either process causes none.
 */
final class CongestionWindow {
    static final long MAX_BYTES = 32 << 20;

    private static final long MIN_BYTES = 6 << 10;
    private static final long INITIAL_BYTES = 512 << 10;
    private static final long MIN_ROUND_NANOS = 50 * SessionLimits.MILLISECOND_NANOS;
    private static final long MAX_QUEUE_DELAY_NANOS = 50 * SessionLimits.MILLISECOND_NANOS;

    /** A loss behind a queue of this length shows that the queue has overflowed. */
    private static final long OVERFLOW_QUEUE_DELAY_NANOS = 10 * SessionLimits.MILLISECOND_NANOS;

    /**
     * A queue has this long to drain after the rate has halved. Until then the acknowledged packets were sent at the higher rate, and a
     * queue on the way back can hold up their acknowledgements, so that the rate only seems low.
     */
    private static final int DRAIN_ROUND_TRIPS = 2;

    /** The link counts as full for this long after a decrease, and twice as long each time that it is soon full again. */
    private static final long MIN_FULL_NANOS = 5_000 * SessionLimits.MILLISECOND_NANOS;

    private static final long MAX_FULL_NANOS = 16 * MIN_FULL_NANOS;

    private static final double MAX_LOSS_RATE = 0.1;
    private static final int MIN_PACKETS_PER_LOSS_SAMPLE = 100;
    private static final double LOSS_DECREASE_FACTOR = 0.85;
    private static final double QUEUE_DECREASE_FACTOR = 0.93;

    /** The growth per round on a full link, near its capacity and away from it. On any other link the window doubles. */
    private static final double SLOW_GROWTH_FACTOR = 1.04;

    private static final double FAST_GROWTH_FACTOR = 1.2;

    /** The window is near the capacity for this many rounds after a queue or excessive loss. */
    private static final int SLOW_GROWTH_ROUNDS = 4;

    /** The highest delivery rate is remembered with this decay per round, because losses briefly hide the link's capacity. */
    private static final double PEAK_RATE_DECAY = 0.97;

    /** The measurements of one round trip. */
    private static final class Round {
        final long startNanos;
        long queueDelayNanos = Long.MAX_VALUE;
        long rttNanos = Long.MAX_VALUE;
        long peakFlightBytes;
        long deliveredBytes;
        boolean hasLoss;

        Round(long startNanos) {
            this.startNanos = startNanos;
        }
    }

    private final QueueDelayEstimator delays = new QueueDelayEstimator();
    private final RouteDelayDetector routeDelays = new RouteDelayDetector(delays);
    private double windowBytes = INITIAL_BYTES;
    /** While the latest packet met a long queue, the flight may not grow beyond this, because two rounds can add a second to the queue. */
    private long queuedFlightBytes = MAX_BYTES;

    private long lastFlightBytes;
    private double peakBytesPerNano;
    private Round round;
    private Round previousRound;
    private long decreaseNanos;
    private long fullNanos = MIN_FULL_NANOS;
    private int clearRoundCount;

    /** The delivery rate when the present queue was detected, or 0 if there is none. */
    private double queueStartBytesPerNano;

    /** Whether the rate has fallen to half of that during the present queue, and when. */
    private boolean rateHalved;

    private long halvedNanos;

    private long deliveredCount;
    private long lostCount;
    private double previousLossRate;
    private double maxLossRate = MAX_LOSS_RATE;

    /** The delivery rate when the present excessive loss was detected, or 0 if there is none. */
    private double lossStartBytesPerNano;

    CongestionWindow(long nowNanos) {
        round = new Round(nowNanos);
        previousRound = new Round(nowNanos);
        decreaseNanos = nowNanos - 2 * MAX_FULL_NANOS;
    }

    long getBytes() {
        return Math.min((long) windowBytes, queuedFlightBytes);
    }

    boolean isLinkFull(long nowNanos) {
        return nowNanos - decreaseNanos < fullNanos;
    }

    long getQueueDelayNanos() {
        return previousRound.queueDelayNanos == Long.MAX_VALUE ? 0 : previousRound.queueDelayNanos;
    }

    double getPeakBytesPerSecond() {
        return peakBytesPerNano * 1e9;
    }

    void recordFlight(long flightBytes) {
        lastFlightBytes = flightBytes;
        round.peakFlightBytes = Math.max(round.peakFlightBytes, flightBytes);
    }

    void recordDatagrams(long newDeliveredCount, long newLostCount) {
        deliveredCount += newDeliveredCount;
        lostCount += newLostCount;
        round.hasLoss |= newLostCount > 0;
    }

    /**
     * Records an acknowledgement of {@code byteCount} bytes, with the times of {@link QueueDelayEstimator#recordSample}.
     *
     * @param retransmitting whether the packet may have waited for a retransmission by TCP, so that its delay shows no queue
     */
    void recordDelivery(long byteCount, long rttNanos, long transitNanos, boolean retransmitting, long nowNanos) {
        round.deliveredBytes += byteCount;
        round.rttNanos = Math.min(round.rttNanos, rttNanos);
        long queueDelayNanos = retransmitting ? 0 : delays.recordSample(rttNanos, transitNanos);
        round.queueDelayNanos = Math.min(round.queueDelayNanos, queueDelayNanos);
        queuedFlightBytes = queueDelayNanos > MAX_QUEUE_DELAY_NANOS
                ? Math.clamp(lastFlightBytes, MIN_BYTES, queuedFlightBytes)
                : MAX_BYTES;
        if (nowNanos - round.startNanos >= Math.max(delays.getBaseRttNanos(), MIN_ROUND_NANOS)) {
            adjustWindow(nowNanos);
            routeDelays.recordRound(round.queueDelayNanos, round.rttNanos, nowNanos);
            previousRound = round;
            round = new Round(nowNanos);
        }
    }

    private void adjustWindow(long nowNanos) {
        long queueDelayNanos = Math.min(round.queueDelayNanos, previousRound.queueDelayNanos);
        double bytesPerNano =
                (double) (previousRound.deliveredBytes + round.deliveredBytes) / (nowNanos - previousRound.startNanos);
        peakBytesPerNano = Math.max(peakBytesPerNano * PEAK_RATE_DECAY, bytesPerNano);
        boolean lossExcessive = takeLossSample();
        boolean clear = !lossExcessive && round.queueDelayNanos < OVERFLOW_QUEUE_DELAY_NANOS / 2;
        clearRoundCount = clear ? Math.min(clearRoundCount + 1, SLOW_GROWTH_ROUNDS) : 0;
        if (queueDelayNanos > (round.hasLoss ? OVERFLOW_QUEUE_DELAY_NANOS : MAX_QUEUE_DELAY_NANOS)) {
            drainQueue(queueDelayNanos, bytesPerNano, nowNanos);
            return;
        }
        rateHalved = false;
        // A round without a loss does not show that a short queue has drained.
        if (queueDelayNanos <= OVERFLOW_QUEUE_DELAY_NANOS) {
            queueStartBytesPerNano = 0;
        }
        if (lossExcessive) {
            reduceLoss(bytesPerNano, nowNanos);
        } else {
            double fullLinkFactor = clearRoundCount < SLOW_GROWTH_ROUNDS ? SLOW_GROWTH_FACTOR : FAST_GROWTH_FACTOR;
            double factor = isLinkFull(nowNanos) ? fullLinkFactor : 2;
            windowBytes =
                    Math.clamp(Math.min(windowBytes * factor, 2.0 * round.peakFlightBytes), windowBytes, MAX_BYTES);
        }
    }

    private void drainQueue(long queueDelayNanos, double bytesPerNano, long nowNanos) {
        if (queueStartBytesPerNano == 0) {
            queueStartBytesPerNano = bytesPerNano;
        } else if (rateHalved) {
            if (nowNanos - halvedNanos >= DRAIN_ROUND_TRIPS * round.rttNanos) {
                // A delay that outlasts half of the rate is a longer route, or the queue of other traffic.
                delays.acceptDelay(queueDelayNanos, round.rttNanos);
                round.queueDelayNanos = 0;
                restoreWindow(queueStartBytesPerNano, nowNanos);
                rateHalved = false;
            }
            return;
        } else if (bytesPerNano < queueStartBytesPerNano / 2 || (long) windowBytes == MIN_BYTES) {
            rateHalved = true;
            halvedNanos = round.startNanos;
        }
        // A long queue proves that the present rate is the capacity. A short queue is left, which keeps the link busy.
        double capacity = queueDelayNanos > 2 * MAX_QUEUE_DELAY_NANOS ? bytesPerNano : peakBytesPerNano;
        long flightNanos = round.rttNanos - round.queueDelayNanos + SessionReceiver.DATAGRAM_ACK_INTERVAL_NANOS;
        double targetBytes = capacity * (flightNanos + Math.min(queueDelayNanos, MAX_QUEUE_DELAY_NANOS) / 3.0);
        decreaseWindow(Math.min(targetBytes, QUEUE_DECREASE_FACTOR * round.peakFlightBytes), nowNanos);
    }

    private void reduceLoss(double bytesPerNano, long nowNanos) {
        if (lossStartBytesPerNano == 0) {
            lossStartBytesPerNano = bytesPerNano;
        } else if (bytesPerNano < lossStartBytesPerNano / 2) {
            // A loss that outlasts half of the rate is random. Sending less would only keep a lossy leader from handing
            // over.
            maxLossRate = previousLossRate + MAX_LOSS_RATE;
            restoreWindow(lossStartBytesPerNano, nowNanos);
            lossStartBytesPerNano = 0;
            return;
        }
        decreaseWindow(Math.min(windowBytes, (double) round.peakFlightBytes) * LOSS_DECREASE_FACTOR, nowNanos);
    }

    /** Reverts decreases that had no effect. */
    private void restoreWindow(double bytesPerNano, long nowNanos) {
        windowBytes = Math.clamp(2 * bytesPerNano * round.rttNanos, windowBytes, MAX_BYTES);
        decreaseNanos = nowNanos - 2 * MAX_FULL_NANOS;
    }

    /** Returns whether the sample that ends now and the one before it both show excessive loss. */
    private boolean takeLossSample() {
        if (deliveredCount + lostCount < MIN_PACKETS_PER_LOSS_SAMPLE) {
            return false;
        }
        double lossRate = (double) lostCount / (deliveredCount + lostCount);
        // Without hysteresis, random loss near the limit would keep the link full and never halve its rate.
        double limit = lossStartBytesPerNano == 0 ? maxLossRate : maxLossRate - MAX_LOSS_RATE / 2;
        boolean excessive = Math.min(lossRate, previousLossRate) > limit;
        if (Math.max(lossRate, previousLossRate) <= limit) {
            lossStartBytesPerNano = 0;
        }
        if (Math.max(lossRate, previousLossRate) < MAX_LOSS_RATE / 2) {
            maxLossRate = MAX_LOSS_RATE;
        }
        previousLossRate = lossRate;
        deliveredCount = 0;
        lostCount = 0;
        return excessive;
    }

    private void decreaseWindow(double targetBytes, long nowNanos) {
        if (round.peakFlightBytes < MIN_BYTES) {
            // No window would slow this sender now, and a small one would delay its next burst.
            return;
        }
        windowBytes = Math.clamp(targetBytes, MIN_BYTES, windowBytes);
        if (!isLinkFull(nowNanos)) {
            fullNanos = nowNanos - decreaseNanos < fullNanos + MIN_FULL_NANOS
                    ? Math.min(2 * fullNanos, MAX_FULL_NANOS)
                    : MIN_FULL_NANOS;
        }
        decreaseNanos = nowNanos;
    }
}
