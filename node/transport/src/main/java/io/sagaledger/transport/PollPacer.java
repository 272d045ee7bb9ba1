package io.sagaledger.transport;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/** Pauses the threads of an event loop group between their polls. Thread-safe. */
public final class PollPacer {
    private final LongSupplier intervalNanos;
    private final List<Thread> threads = new CopyOnWriteArrayList<>();

    /** {@code intervalNanos} gives the time between two polls of a thread, unless {@link #endPauses} shortens it. */
    public PollPacer(LongSupplier intervalNanos) {
        this.intervalNanos = intervalNanos;
    }

    /** Ends the pause of each thread, or its next one if it is not paused. */
    public void endPauses() {
        threads.forEach(LockSupport::unpark);
    }

    void addCurrentThread() {
        threads.add(Thread.currentThread());
    }

    void awaitNextPoll(long lastPollNanos) {
        LockSupport.parkNanos(lastPollNanos + intervalNanos.getAsLong() - System.nanoTime());
    }
}
