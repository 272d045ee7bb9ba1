package io.sagaledger.server.thread;

import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Runs the sockets, consensus and some workers once per interval, while the {@link CyclePolicy} asks for that. Input never wakes it. */
final class CycleThread extends ParkingThread {
    /** Half of the interval between two heartbeats. */
    private static final long OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private final CyclePolicy policy;
    private final int index;
    private final BooleanSupplier cycle;
    private volatile long overdueNanos = System.nanoTime();

    /** {@code cycle} returns whether it left tasks in a queue, in which case the next one follows at once. */
    CycleThread(CyclePolicy policy, int index, ThreadFactory factory, BooleanSupplier cycle) {
        super(factory);
        this.policy = policy;
        this.index = index;
        this.cycle = cycle;
    }

    /** Returns the time until the cycle is overdue, or {@link Long#MAX_VALUE} while this thread is unused. */
    long getRemainingNanos() {
        return isUsed() ? overdueNanos - System.nanoTime() : Long.MAX_VALUE;
    }

    private boolean isUsed() {
        return index < policy.getCycleCount();
    }

    @Override
    void runIteration() {
        if (isUsed()) {
            long nextStartNanos = System.nanoTime() + policy.getIntervalNanos();
            overdueNanos = nextStartNanos + OVERDUE_NANOS;
            if (!cycle.getAsBoolean()) {
                parkUntil(nextStartNanos);
            }
        } else {
            LockSupport.park();
        }
    }
}
