package io.sagaledger.server.thread;

import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs one worker's part of each cycle, unless the cycle's own thread does so inline. Input does not wake it, and with a backlog it
 * continues by itself. While an inline run is overdue, this thread is free, and runs the node's cycles instead.
 */
final class WorkerThread extends ParkingThread {
    /**
     * @param inlineNanos after which an inline run is overdue
     * @param cycleNanos without a cycle, as when consensus hangs, after which the worker runs by itself, so that its requests time out
     */
    record Timeouts(long inlineNanos, long cycleNanos) {
        /** With the poll interval, {@code inlineNanos} is well below the 50 ms between two heartbeats. */
        static final Timeouts DEFAULT =
                new Timeouts(TimeUnit.MILLISECONDS.toNanos(15), TimeUnit.MILLISECONDS.toNanos(50));
    }

    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** The weight of the newest run in {@link #getExpectedNanos}, as a divisor. */
    private static final int RUNS_PER_ESTIMATE = 8;

    private final Actor<?> worker;
    private final CycleBarrier.Party party;
    private final Runnable substituteCycle;
    private final Timeouts timeouts;
    private final AtomicBoolean runRequested = new AtomicBoolean();
    private volatile boolean busy;
    private volatile long cycleNanos = System.nanoTime();
    private volatile long inlineDeadlineNanos = Long.MAX_VALUE;
    private volatile long expectedNanos;

    /** {@code substituteCycle} runs one cycle of the node, and no worker inline. */
    WorkerThread(
            Actor<?> worker,
            CycleBarrier.Party party,
            Runnable substituteCycle,
            Timeouts timeouts,
            ThreadFactory factory) {
        super(factory);
        this.worker = worker;
        this.party = party;
        this.substituteCycle = substituteCycle;
        this.timeouts = timeouts;
    }

    /** Records that a cycle has started, and returns whether the worker has a task or a due timer. */
    boolean beginCycle(long nowNanos) {
        cycleNanos = nowNanos;
        return worker.getDueNanos() <= nowNanos;
    }

    /** Returns how long the worker's recent runs took, or {@link Long#MAX_VALUE} while it is busy with an earlier cycle. */
    long getExpectedNanos() {
        return busy ? Long.MAX_VALUE : expectedNanos;
    }

    /** Runs the worker on this thread. The cycle awaits it, unless it is busy with an earlier one. */
    void startRun() {
        if (!busy) {
            party.expectArrival();
        }
        requestRun();
    }

    /** Runs the worker on the calling thread, and leaves any backlog to this one. */
    void runInline() {
        inlineDeadlineNanos = System.nanoTime() + timeouts.inlineNanos();
        try {
            if (runWorker()) {
                requestRun();
            }
        } finally {
            inlineDeadlineNanos = Long.MAX_VALUE;
        }
    }

    /** Stops awaiting a worker that has missed the cycle's deadline. */
    void endCycle() {
        party.arrive();
    }

    private void requestRun() {
        runRequested.set(true);
        wakeThread();
    }

    /** Returns whether tasks remain. */
    private boolean runWorker() {
        long startNanos = System.nanoTime();
        if (!worker.tryRunCycle()) {
            return false;
        }
        long previousNanos = expectedNanos;
        expectedNanos = previousNanos + (System.nanoTime() - startNanos - previousNanos) / RUNS_PER_ESTIMATE;
        return worker.hasBacklog();
    }

    @Override
    void runIteration() {
        if (!runRequested.get()) {
            parkUntil(System.nanoTime() + POLL_INTERVAL_NANOS);
        }
        boolean requested = runRequested.getAndSet(false);
        if (!requested && !isInlineOverdue() && System.nanoTime() - cycleNanos < timeouts.cycleNanos()) {
            return;
        }
        busy = true;
        while (!isStopped() && isInlineOverdue()) {
            party.arrive();
            substituteCycle.run();
        }
        while (!isStopped() && runWorker()) {
            party.arrive();
        }
        busy = false;
        party.arrive();
    }

    private boolean isInlineOverdue() {
        return System.nanoTime() > inlineDeadlineNanos;
    }
}
