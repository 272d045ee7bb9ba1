package io.sagaledger.server.thread;

import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The thread that runs a node's whole cycle once per interval while its {@link CyclePolicy} asks for that. Input never wakes it. */
final class SharedCycle {
    /** Half of the interval between two heartbeats. */
    private static final long OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private final CyclePolicy policy;
    private final Runnable cycle;
    private final ThreadUsage usage = new ThreadUsage();
    private final Thread thread;
    private volatile long overdueNanos = System.nanoTime();
    private volatile boolean stopped;

    SharedCycle(CyclePolicy policy, ThreadFactory factory, Runnable cycle) {
        this.policy = policy;
        this.cycle = cycle;
        thread = factory.newThread(this::runCycles);
    }

    void startThread() {
        thread.start();
    }

    void wakeThread() {
        LockSupport.unpark(thread);
    }

    void stopThread() throws InterruptedException {
        stopped = true;
        wakeThread();
        thread.join();
    }

    /** Returns how long the other threads may stay suspended. It is not positive while this thread is unused or its cycle overdue. */
    long getRemainingNanos() {
        return policy.isShared() ? overdueNanos - System.nanoTime() : 0;
    }

    ThreadUsage getUsage() {
        return usage;
    }

    private void runCycles() {
        usage.attachCurrentThread();
        while (!stopped) {
            if (policy.isShared()) {
                long nextStartNanos = System.nanoTime() + policy.getIntervalNanos();
                overdueNanos = nextStartNanos + OVERDUE_NANOS;
                cycle.run();
                ActorThread.parkUntil(nextStartNanos);
            } else {
                LockSupport.park();
            }
        }
    }
}
