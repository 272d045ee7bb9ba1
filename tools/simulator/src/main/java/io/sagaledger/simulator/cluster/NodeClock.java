package io.sagaledger.simulator.cluster;

import static io.sagaledger.simulator.runtime.Nanos.SECOND;

import io.sagaledger.consensus.ConsensusClock;
import io.sagaledger.simulator.runtime.Scheduler;
import java.util.SplittableRandom;

/** A host's clocks. The monotonic clock has an arbitrary origin, which changes at a reboot. */
public final class NodeClock implements ConsensusClock {
    /** The greatest error of a wall clock that has not jumped. */
    static final long MAX_SKEW_MILLIS = 20;

    private static final long MAX_ORIGIN_NANOS = 1_000_000 * SECOND;

    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final long skewMillis;
    private long originNanos;
    private long jumpMillis;

    NodeClock(Scheduler scheduler, SplittableRandom random) {
        this.scheduler = scheduler;
        this.random = random;
        skewMillis = random.nextLong(-MAX_SKEW_MILLIS, MAX_SKEW_MILLIS);
        resetOrigin();
    }

    @Override
    public long getMonotonicNanos() {
        return originNanos + scheduler.getNowNanos();
    }

    @Override
    public long getWallMillis() {
        return scheduler.getWallMillis() + skewMillis + jumpMillis;
    }

    public boolean hasJumped() {
        return jumpMillis != 0;
    }

    /** Sets how far the wall clock is ahead of its normal time. */
    public void setJumpMillis(long jumpMillis) {
        this.jumpMillis = jumpMillis;
    }

    void resetOrigin() {
        originNanos = random.nextLong(-MAX_ORIGIN_NANOS, MAX_ORIGIN_NANOS);
    }

    long toSchedulerNanos(long monotonicNanos) {
        return monotonicNanos == Long.MIN_VALUE ? Long.MIN_VALUE : monotonicNanos - originNanos;
    }
}
