package io.sagaledger.server.thread;

import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * The own thread of an {@link Actor}. Its cycles start at least one interval apart, and producers do not wake it during that interval.
 * An idle actor therefore reacts at once, while a busy one pays for one wakeup and one frame per peer per interval at any load.
 */
final class ActorThread extends ParkingThread {
    private final Actor<?> actor;
    private final LongSupplier intervalNanos;
    private final BooleanSupplier suspended;

    /** Call {@link #wakeThread} whenever {@code suspended} becomes false. */
    ActorThread(Actor<?> actor, ThreadFactory factory, LongSupplier intervalNanos, BooleanSupplier suspended) {
        super(factory);
        this.actor = actor;
        this.intervalNanos = intervalNanos;
        this.suspended = suspended;
    }

    @Override
    void startThread() {
        actor.setWakeAction(this::wakeThread);
        super.startThread();
    }

    @Override
    void runIteration() {
        if (!actor.isStarted() || suspended.getAsBoolean()) {
            LockSupport.park();
            return;
        }
        long startNanos = System.nanoTime();
        if (!actor.tryRunCycle() || !actor.hasBacklog()) {
            parkUntil(startNanos + intervalNanos.getAsLong());
            if (!isStopped()) {
                actor.awaitInput(ParkingThread::parkUntil);
            }
        }
    }
}
