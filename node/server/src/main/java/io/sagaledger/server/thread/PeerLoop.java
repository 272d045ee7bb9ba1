package io.sagaledger.server.thread;

import io.netty.channel.IoHandlerContext;
import io.netty.channel.SingleThreadIoEventLoop;
import io.sagaledger.transport.EventLoops;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The event loop of the peer sockets. It belongs to whichever thread has acquired it, so that a {@link CycleThread} can read and
 * write sockets without waking the loop's own thread.
 */
final class PeerLoop extends SingleThreadIoEventLoop {
    private static final long ACQUIRE_RETRY_NANOS = 1_000_000;

    private final AtomicReference<@Nullable Thread> owner = new AtomicReference<>();
    private final Runnable iteration;
    private final ThreadUsage usage = new ThreadUsage();

    /** The loop's own thread repeats {@code iteration}, without having acquired the loop. */
    PeerLoop(ThreadFactory factory, Runnable iteration) {
        super(null, factory, EventLoops.createHandlerFactory());
        this.iteration = iteration;
    }

    @Override
    public boolean inEventLoop(Thread thread) {
        return thread.equals(owner.get());
    }

    @Override
    protected void run() {
        usage.attachCurrentThread();
        acquireLoop();
        ioHandler().initialize();
        owner.set(null);
        while (!isShuttingDown()) {
            iteration.run();
        }
        acquireLoop();
        do {
            ioHandler().prepareToDestroy();
        } while (!confirmShutdown());
    }

    private void acquireLoop() {
        while (!owner.compareAndSet(null, Thread.currentThread())) {
            LockSupport.parkNanos(ACQUIRE_RETRY_NANOS);
        }
    }

    /** Runs {@code action} as the loop's owner, or returns false if another thread owns the loop. */
    boolean runIfFree(Runnable action) {
        if (owner.compareAndSet(null, Thread.currentThread())) {
            try {
                action.run();
                return true;
            } finally {
                owner.set(null);
            }
        }
        return false;
    }

    /** Handles the ready sockets. It first waits up to {@code timeoutNanos} for a socket, a task or {@link #wakeThread}. */
    void pollSockets(long timeoutNanos) {
        long nowNanos = ticker().nanoTime();
        long waitNanos = Math.min(timeoutNanos, delayNanos(nowNanos));
        ioHandler().run(new IoHandlerContext() {
            @Override
            public boolean canBlock() {
                return waitNanos > 0 && !hasTasks();
            }

            @Override
            public long delayNanos(long currentNanos) {
                return Math.max(0, deadlineNanos() - currentNanos);
            }

            @Override
            public long deadlineNanos() {
                return nowNanos + waitNanos;
            }
        });
    }

    /** Runs the queued and due tasks, which write the queued frames. */
    void runQueuedTasks() {
        runAllTasks(Actor.MAX_BURST_NANOS);
    }

    /** Thread-safe. */
    void wakeThread() {
        execute(() -> {});
    }

    ThreadUsage getUsage() {
        return usage;
    }
}
