package io.sagaledger.server.thread;

import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;

/** A thread that repeats {@link #runIteration} until it is stopped, and measures its CPU usage. */
abstract class ParkingThread {
    private final ThreadUsage usage = new ThreadUsage();
    private final Thread thread;
    private volatile boolean stopped;

    ParkingThread(ThreadFactory factory) {
        thread = factory.newThread(this::runIterations);
    }

    /** Runs at most one cycle, and parks until the next is due. */
    abstract void runIteration();

    void startThread() {
        thread.start();
    }

    final void wakeThread() {
        LockSupport.unpark(thread);
    }

    /** Waits for the current cycle to end, and runs no further task. */
    final void stopThread() throws InterruptedException {
        stopped = true;
        wakeThread();
        thread.join();
    }

    final boolean isStopped() {
        return stopped;
    }

    final ThreadUsage getUsage() {
        return usage;
    }

    private void runIterations() {
        usage.attachCurrentThread();
        while (!stopped) {
            runIteration();
        }
    }

    static void parkUntil(long deadlineNanos) {
        long nowNanos = System.nanoTime();
        if (deadlineNanos > nowNanos) {
            LockSupport.parkNanos(deadlineNanos - nowNanos);
        }
    }
}
