package io.sagaledger.consensus;

import java.util.OptionalLong;

/** The monotonic time of the current input, shifted so that a timestamp of 0 is older than every timeout. */
final class NodeTime {
    private static final long START_NANOS = 3_600_000 * Timeouts.MILLISECOND_NANOS;

    private final ConsensusClock clock;
    private final long originNanos;
    private long nowNanos = START_NANOS;
    private long resumedNanos = START_NANOS;

    NodeTime(ConsensusClock clock) {
        this.clock = clock;
        this.originNanos = clock.getMonotonicNanos() - START_NANOS;
    }

    void readClock() {
        long previousNanos = nowNanos;
        nowNanos = Math.max(nowNanos, clock.getMonotonicNanos() - originNanos);
        if (nowNanos - previousNanos >= Timeouts.SUSPICION_NANOS) {
            resumedNanos = nowNanos;
        }
    }

    long getNanos() {
        return nowNanos;
    }

    /** Returns when this process last resumed from a pause. Missing input before then is no evidence of a failure. */
    long getResumedNanos() {
        return resumedNanos;
    }

    boolean hasElapsed(long sinceNanos, long durationNanos) {
        return nowNanos - sinceNanos >= durationNanos;
    }

    long toClockNanos(long nanos) {
        return nanos + originNanos;
    }

    long getClockMillis() {
        return Math.floorDiv(toClockNanos(nowNanos), Timeouts.MILLISECOND_NANOS);
    }

    long getWallMillis() {
        return clock.getWallMillis();
    }

    long getSlewNanos() {
        return clock.getSlewNanos();
    }

    OptionalLong getPreviousOffsetMillis() {
        return clock.getPreviousOffsetMillis();
    }
}
