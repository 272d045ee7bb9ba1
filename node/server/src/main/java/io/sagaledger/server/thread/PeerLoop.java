package io.sagaledger.server.thread;

import io.netty.channel.IoHandlerContext;
import io.netty.channel.SingleThreadIoEventLoop;
import io.sagaledger.transport.EventLoops;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The event loop of the peer sockets, whose reading and writing are two separate steps of a cycle. Its thread releases it while it runs a
 * worker, and another thread may then be the event loop.
 */
final class PeerLoop extends SingleThreadIoEventLoop {
    private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Runnable iteration;
    private final ThreadUsage usage = new ThreadUsage();
    private final ReentrantLock ownerLock = new ReentrantLock();
    private volatile @Nullable Thread owner;

    /** The loop's thread repeats {@code iteration}, which must call {@link #pollSockets} and {@link #runQueuedTasks}. */
    PeerLoop(ThreadFactory factory, Runnable iteration) {
        super(null, factory, EventLoops.createHandlerFactory());
        this.iteration = iteration;
    }

    @Override
    public boolean inEventLoop(Thread thread) {
        return thread.equals(owner);
    }

    @Override
    protected void run() {
        acquireLoop();
        usage.attachCurrentThread();
        ioHandler().initialize();
        while (!isShuttingDown()) {
            iteration.run();
        }
        do {
            ioHandler().prepareToDestroy();
        } while (!confirmShutdown());
    }

    /** Runs {@code action} on the loop's thread, which does not count as the event loop meanwhile. */
    void runReleased(Runnable action) {
        releaseLoop();
        try {
            action.run();
        } finally {
            acquireLoop();
        }
    }

    /** Runs {@code action} as the event loop, unless another thread is that. */
    void runIfReleased(Runnable action) {
        if (ownerLock.tryLock()) {
            owner = Thread.currentThread();
            try {
                action.run();
            } finally {
                releaseLoop();
            }
        }
    }

    private void acquireLoop() {
        if (!ownerLock.tryLock()) {
            wakeThread();
            ownerLock.lock();
        }
        owner = Thread.currentThread();
    }

    private void releaseLoop() {
        owner = null;
        ownerLock.unlock();
    }

    /** Handles the ready sockets. Until {@code dueNanos} it first waits for a socket, a task or {@link #wakeThread}. Returns whether it could wait. */
    boolean pollSockets(long dueNanos) {
        long clockNanos = System.nanoTime();
        long nowNanos = ticker().nanoTime();
        long waitNanos = dueNanos <= clockNanos || hasTasks()
                ? 0
                : Math.min(Math.min(dueNanos, clockNanos + MAX_WAIT_NANOS) - clockNanos, delayNanos(nowNanos));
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
        return waitNanos > 0;
    }

    /** Runs the queued and due tasks, which write the queued frames. */
    void runQueuedTasks() {
        runAllTasks(Actor.MAX_BURST_NANOS);
    }

    /** Ends a wait in {@link #pollSockets}. Thread-safe. */
    void wakeThread() {
        if (!inEventLoop() && !isShuttingDown()) {
            execute(() -> {});
        }
    }

    ThreadUsage getUsage() {
        return usage;
    }
}
