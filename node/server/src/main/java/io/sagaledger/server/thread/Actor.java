package io.sagaledger.server.thread;

import java.util.Queue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * A thread that owns one single-threaded component. Each cycle runs the queued tasks and then flushes the component's output.
 *
 * <p>Cycles start at least one {@link Pacer} interval apart, and producers do not wake the thread during that interval. An idle
 * actor therefore reacts at once, while a busy one pays for one wakeup and one frame per peer per interval at any load.
 */
public final class Actor<T> implements Mailbox<T> {
    /** Emits a component's output. */
    @FunctionalInterface
    public interface Flusher<T> {
        /**
         * Returns the monotonic time at which the next cycle is due even without input.
         *
         * @param queueDelayNanos how long the oldest task that is still queued has waited; 0 if there is none
         */
        long flushOutput(T state, long queueDelayNanos);
    }

    /** Chooses the least time between the start of the cycle that just ended and the start of the next. */
    @FunctionalInterface
    public interface Pacer {
        long computeIntervalNanos(long startNanos, long endNanos);
    }

    private record Task<T>(Consumer<T> action, int sizeBytes, long postedNanos) {}

    /** Limits how long a backlog postpones timers and output. */
    private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Reading the clock waits for all earlier instructions, so small tasks share one read. */
    private static final int BYTES_PER_CLOCK_READ = 32 << 10;

    private static final int QUEUE_CHUNK_SIZE = 4096;

    private final Queue<Task<T>> queue = new MpscUnboundedArrayQueue<>(QUEUE_CHUNK_SIZE);
    private final AtomicLong queuedBytes = new AtomicLong();
    private final AtomicBoolean awaitingInput = new AtomicBoolean();
    private final ThreadFactory threadFactory;
    private final Pacer pacer;
    private volatile @Nullable Thread thread;
    private volatile boolean stopped;

    public Actor(ThreadFactory threadFactory, Pacer pacer) {
        this.threadFactory = threadFactory;
        this.pacer = pacer;
    }

    /** Hands {@code state} to a new thread, which begins with the tasks posted so far. */
    public void startThread(T state, Flusher<T> flusher) {
        Thread created = threadFactory.newThread(() -> runCycles(state, flusher));
        thread = created;
        created.start();
    }

    /** Waits for the current cycle to end, and runs no further task. */
    void stopThread() throws InterruptedException {
        stopped = true;
        Thread started = thread;
        if (started != null) {
            LockSupport.unpark(started);
            started.join();
        }
    }

    /** Queues a task that must not be lost. Its producer is a component of this node with its own flow control. */
    @Override
    public void postTask(Consumer<T> task) {
        queue.add(new Task<>(task, 0, System.nanoTime()));
        wakeThread();
    }

    /** Queues input from outside the node, unless {@code limitBytes} of it are queued. Follow it with {@link #wakeThread}. */
    public boolean offerTask(Consumer<T> task, int sizeBytes, long limitBytes) {
        if (queuedBytes.get() >= limitBytes) {
            return false;
        }
        queuedBytes.addAndGet(sizeBytes);
        return queue.add(new Task<>(task, sizeBytes, System.nanoTime()));
    }

    public void wakeThread() {
        if (awaitingInput.get() && !queue.isEmpty() && awaitingInput.getAndSet(false)) {
            LockSupport.unpark(thread);
        }
    }

    private void runCycles(T state, Flusher<T> flusher) {
        while (!stopped) {
            long startNanos = System.nanoTime();
            long queueDelayNanos = runTasks(state, startNanos + MAX_BURST_NANOS);
            long deadlineNanos = flusher.flushOutput(state, queueDelayNanos);
            long intervalNanos = pacer.computeIntervalNanos(startNanos, System.nanoTime());
            if (queueDelayNanos == 0) {
                parkUntil(startNanos + intervalNanos);
                awaitInput(deadlineNanos);
            }
        }
    }

    /** Returns how long the oldest remaining task has waited, or 0 if the queue was drained. */
    private long runTasks(T state, long endNanos) {
        long consumedBytes = 0;
        long queueDelayNanos = 0;
        long checkedBytes = 0;
        for (Task<T> task = queue.peek(); task != null; task = queue.peek()) {
            if (task.sizeBytes() == 0 || consumedBytes - checkedBytes >= BYTES_PER_CLOCK_READ) {
                checkedBytes = consumedBytes;
                long nowNanos = System.nanoTime();
                if (nowNanos >= endNanos) {
                    queueDelayNanos = nowNanos - task.postedNanos();
                    break;
                }
            }
            queue.remove().action().accept(state);
            consumedBytes += task.sizeBytes();
        }
        queuedBytes.addAndGet(-consumedBytes);
        return queueDelayNanos;
    }

    private void awaitInput(long deadlineNanos) {
        // A producer adds its task before it reads the flag, so either it sees the flag or this thread sees the task.
        awaitingInput.set(true);
        if (queue.isEmpty() && !stopped) {
            parkUntil(deadlineNanos);
        }
        awaitingInput.set(false);
    }

    private static void parkUntil(long deadlineNanos) {
        long nowNanos = System.nanoTime();
        if (deadlineNanos > nowNanos) {
            LockSupport.parkNanos(deadlineNanos - nowNanos);
        }
    }
}
