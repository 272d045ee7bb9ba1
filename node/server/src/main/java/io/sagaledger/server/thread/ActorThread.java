package io.sagaledger.server.thread;

import java.util.concurrent.ThreadFactory;

/** The thread of an {@link Actor} that takes no part in the node's cycles. Each task wakes it. */
final class ActorThread extends ParkingThread {
    private final Actor<?> actor;
    private final long intervalNanos;

    ActorThread(Actor<?> actor, ThreadFactory factory) {
        this(actor, factory, 0);
    }

    /** Tasks do not wake the thread within {@code intervalNanos} of a cycle's start, so that a busy actor handles them in batches. */
    ActorThread(Actor<?> actor, ThreadFactory factory, long intervalNanos) {
        super(factory);
        this.intervalNanos = intervalNanos;
        this.actor = actor;
    }

    @Override
    void startThread() {
        actor.setWakeAction(this::wakeThread);
        super.startThread();
    }

    @Override
    void runIteration() {
        long startNanos = System.nanoTime();
        actor.tryRunCycle();
        if (!actor.hasBacklog()) {
            parkUntil(startNanos + intervalNanos);
        }
        long dueNanos = actor.beginWait();
        if (!isStopped()) {
            parkUntil(dueNanos);
        }
        actor.endWait();
    }
}
