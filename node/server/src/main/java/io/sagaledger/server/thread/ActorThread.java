package io.sagaledger.server.thread;

import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * The own thread of an {@link Actor}. Its cycles start at least one interval apart, and producers do not wake it during that interval.
 * An idle actor therefore reacts at once, while a busy one pays for one wakeup and one frame per peer per interval at any load.
 */
final class ActorThread {
    private final Actor<?> actor;
    private final LongSupplier intervalNanos;
    private final BooleanSupplier suspended;
    private final ThreadUsage usage = new ThreadUsage();
    private final Thread thread;
    private volatile boolean stopped;

    /** Call {@link #wakeThread} whenever {@code suspended} becomes false. */
    ActorThread(Actor<?> actor, ThreadFactory factory, LongSupplier intervalNanos, BooleanSupplier suspended) {
        this.actor = actor;
        this.intervalNanos = intervalNanos;
        this.suspended = suspended;
        thread = factory.newThread(this::runCycles);
    }

    void startThread() {
        actor.setWakeAction(this::wakeThread);
        thread.start();
    }

    void wakeThread() {
        LockSupport.unpark(thread);
    }

    /** Waits for the current cycle to end, and runs no further task. */
    void stopThread() throws InterruptedException {
        stopped = true;
        wakeThread();
        thread.join();
    }

    ThreadUsage getUsage() {
        return usage;
    }

    private void runCycles() {
        usage.attachCurrentThread();
        while (!stopped) {
            if (!actor.isStarted() || suspended.getAsBoolean()) {
                LockSupport.park();
                continue;
            }
            long startNanos = System.nanoTime();
            if (!actor.tryRunCycle() || !actor.hasBacklog()) {
                parkUntil(startNanos + intervalNanos.getAsLong());
                if (!stopped) {
                    actor.awaitInput(ActorThread::parkUntil);
                }
            }
        }
    }

    static void parkUntil(long deadlineNanos) {
        long nowNanos = System.nanoTime();
        if (deadlineNanos > nowNanos) {
            LockSupport.parkNanos(deadlineNanos - nowNanos);
        }
    }
}
