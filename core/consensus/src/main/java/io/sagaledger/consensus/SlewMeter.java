package io.sagaledger.consensus;

/** Measures what the monotonic clock gains while NTP slews it, without the correction of an oscillator's ordinary drift. */
final class SlewMeter {
    /** 500 ppm, the largest frequency correction of Linux. Up to that rate, the adjusted clock is the more exact one. */
    private static final int MAX_OSCILLATOR_ERROR_DIVISOR = 2_000;

    /** In a shorter interval, the error of the two readings could exceed that rate. */
    private static final long MIN_INTERVAL_NANOS = 100 * Timeouts.MILLISECOND_NANOS;

    private final NodeTime time;
    private long readingNanos;
    private long previousSlewNanos;
    private long gainNanos;

    SlewMeter(NodeTime time) {
        this.time = time;
        readingNanos = time.getNanos();
        previousSlewNanos = time.getSlewNanos();
    }

    void readClock() {
        long elapsedNanos = time.getNanos() - readingNanos;
        if (elapsedNanos >= MIN_INTERVAL_NANOS) {
            long changeNanos = time.getSlewNanos() - previousSlewNanos;
            if (Math.abs(changeNanos) > elapsedNanos / MAX_OSCILLATOR_ERROR_DIVISOR) {
                gainNanos += changeNanos;
            }
            readingNanos += elapsedNanos;
            previousSlewNanos += changeNanos;
        }
    }

    /** Returns the whole milliseconds that were gained since the previous call; negative if the clock was slowed. */
    long takeGainMillis() {
        long gainMillis = gainNanos / Timeouts.MILLISECOND_NANOS;
        gainNanos %= Timeouts.MILLISECOND_NANOS;
        return gainMillis;
    }
}
