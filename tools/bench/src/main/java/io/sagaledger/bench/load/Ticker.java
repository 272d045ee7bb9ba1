package io.sagaledger.bench.load;

import io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs the workers of one event loop at intervals. It sleeps inside a task instead of in the selector, so that the sockets are
 * read once per tick and the number of wake-ups does not depend on how the nodes batch their results.
 */
final class Ticker {
    /** A longer interval means fewer system calls on both sides. Half of it is added to the mean measured latency. */
    private static final long TICK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private final EventLoop eventLoop;
    private final List<LoadWorker> workers;
    private long lastTickNanos = System.nanoTime();

    Ticker(EventLoop eventLoop, List<LoadWorker> workers) {
        this.eventLoop = eventLoop;
        this.workers = workers;
    }

    void scheduleTick() {
        // Unlike execute, schedule lets the event loop poll its sockets before it runs the task.
        var _ = eventLoop.schedule(this::runTick, 0, TimeUnit.NANOSECONDS);
    }

    private void runTick() {
        LockSupport.parkNanos(lastTickNanos + TICK_INTERVAL_NANOS - System.nanoTime());
        lastTickNanos = System.nanoTime();
        scheduleTick();
        workers.forEach(LoadWorker::runTick);
    }
}
