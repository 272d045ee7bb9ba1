package io.sagaledger.server.thread;

import java.util.concurrent.ThreadFactory;

/** The thread of an {@link Actor} that takes no part in the node's cycles. Each task wakes it. */
final class ActorThread extends ParkingThread {
    private final Actor<?> actor;

    ActorThread(Actor<?> actor, ThreadFactory factory) {
        super(factory);
        this.actor = actor;
    }

    @Override
    void startThread() {
        actor.setWakeAction(this::wakeThread);
        super.startThread();
    }

    @Override
    void runIteration() {
        actor.tryRunCycle();
        long dueNanos = actor.beginWait();
        if (!isStopped()) {
            parkUntil(dueNanos);
        }
        actor.endWait();
    }
}
