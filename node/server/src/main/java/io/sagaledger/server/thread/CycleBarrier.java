package io.sagaledger.server.thread;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Lets one thread wait for the work that it has started on others, with one wakeup and a deadline. */
final class CycleBarrier {
    private final AtomicInteger awaitedCount = new AtomicInteger();
    private volatile @Nullable Thread waiter;

    /** One source of work. */
    final class Party {
        private final AtomicBoolean awaited = new AtomicBoolean();

        /** Makes the barrier wait for {@link #arrive}. Called by the waiting thread, before it starts the work. */
        void expectArrival() {
            if (!awaited.getAndSet(true)) {
                awaitedCount.incrementAndGet();
            }
        }

        /** Ends the wait for this party, if there is one. Thread-safe. */
        void arrive() {
            if (awaited.getAndSet(false) && awaitedCount.decrementAndGet() == 0) {
                LockSupport.unpark(waiter);
            }
        }
    }

    Party createParty() {
        return new Party();
    }

    /** Returns once no party is awaited, or at {@code deadlineNanos}. */
    void awaitParties(long deadlineNanos) {
        waiter = Thread.currentThread();
        while (awaitedCount.get() > 0 && System.nanoTime() < deadlineNanos) {
            ParkingThread.parkUntil(deadlineNanos);
        }
        waiter = null;
    }
}
