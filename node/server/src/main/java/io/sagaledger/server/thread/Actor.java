package io.sagaledger.server.thread;

import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * A single-threaded component and its queue. Each cycle runs the queued tasks and then flushes the component's output. Any thread may
 * run a cycle, but only one at a time.
 */
public final class Actor<T> implements Mailbox<T> {
    /** Emits a component's output. */
    @FunctionalInterface
    public interface Flusher<T> {
        /** Returns the monotonic time at which the next cycle is due even without input. */
        long flushOutput(T state);
    }

    private record Component<T>(T state, Flusher<T> flusher) {}

    private record Task<T>(Consumer<T> action, int sizeBytes) {}

    /** Limits how long a backlog postpones timers and output. */
    static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Reading the clock waits for all earlier instructions, so small tasks share one read. */
    private static final int BYTES_PER_CLOCK_READ = 32 << 10;

    private static final int QUEUE_CHUNK_SIZE = 4096;

    private final Queue<Task<T>> queue = new MpscUnboundedArrayQueue<>(QUEUE_CHUNK_SIZE);
    private final AtomicLong queuedBytes = new AtomicLong();
    private final AtomicBoolean awaitingInput = new AtomicBoolean();
    private final ReentrantLock cycleLock = new ReentrantLock();
    private final LongConsumer requestWaitRecorder;
    private volatile Runnable wakeAction = () -> {};
    private volatile @Nullable Component<T> component;
    private volatile long deadlineNanos = Long.MAX_VALUE;
    private volatile boolean backlogged;
    private long cycleStartNanos;

    public Actor() {
        this(_ -> {});
    }

    /** {@code requestWaitRecorder} gets the time that each task of {@link #offerTask} has waited. */
    Actor(LongConsumer requestWaitRecorder) {
        this.requestWaitRecorder = requestWaitRecorder;
    }

    /** Hands over {@code state}. The first cycle begins with the tasks posted so far. */
    public void start(T state, Flusher<T> flusher) {
        deadlineNanos = System.nanoTime();
        component = new Component<>(state, flusher);
        wakeAction.run();
    }

    /** Waits for the current cycle to end, and runs no further task. */
    void stop() {
        component = null;
        cycleLock.lock();
        try {
            deadlineNanos = Long.MAX_VALUE;
        } finally {
            cycleLock.unlock();
        }
    }

    private boolean isStarted() {
        return component != null;
    }

    /** Sets what ends the wait after {@link #beginWait}. */
    void setWakeAction(Runnable action) {
        wakeAction = action;
    }

    /** Queues a task that must not be lost. Its producer is a component of this node with its own flow control. */
    @Override
    public void postTask(Consumer<T> task) {
        queue.add(new Task<>(task, 0));
        wakeThread();
    }

    /** Queues a peer's frame, whose caller limits the queued bytes. */
    public void postFrame(Consumer<T> task, int sizeBytes) {
        queuedBytes.addAndGet(sizeBytes);
        queue.add(new Task<>(task, sizeBytes));
        wakeThread();
    }

    /** Queues clients' requests, unless {@code limitBytes} of input are queued. Follow it with {@link #wakeThread}. */
    public boolean offerTask(Consumer<T> task, int sizeBytes, long limitBytes) {
        if (queuedBytes.get() >= limitBytes) {
            return false;
        }
        queuedBytes.addAndGet(sizeBytes);
        long postedNanos = System.nanoTime();
        Consumer<T> timedTask = state -> {
            requestWaitRecorder.accept(System.nanoTime() - postedNanos);
            task.accept(state);
        };
        return queue.add(new Task<>(timedTask, sizeBytes));
    }

    /** Returns when the current cycle started. Only its tasks and its flusher may call this. */
    public long getCycleStartNanos() {
        return cycleStartNanos;
    }

    public void wakeThread() {
        if (awaitingInput.get() && !queue.isEmpty() && awaitingInput.getAndSet(false)) {
            wakeAction.run();
        }
    }

    /** Returns false if the actor is not started, or another thread is running it. */
    boolean tryRunCycle() {
        return tryRunTasks(_ -> {}, true);
    }

    /** Runs the queued tasks and {@code action} without a flush, unless another thread is running the actor. */
    void runTasksThen(Consumer<T> action) {
        tryRunTasks(action, false);
    }

    private boolean tryRunTasks(Consumer<T> afterTasks, boolean flushes) {
        if (!cycleLock.tryLock()) {
            return false;
        }
        try {
            Component<T> current = component;
            if (current == null) {
                return false;
            }
            cycleStartNanos = System.nanoTime();
            backlogged = runTasks(current.state(), cycleStartNanos + MAX_BURST_NANOS);
            afterTasks.accept(current.state());
            if (flushes) {
                deadlineNanos = current.flusher().flushOutput(current.state());
            }
            return true;
        } catch (RuntimeException | Error error) {
            // The state may be inconsistent, so no other thread may continue with it.
            component = null;
            throw error;
        } finally {
            cycleLock.unlock();
        }
    }

    /** Returns whether the last cycle left tasks in the queue. */
    boolean hasBacklog() {
        return backlogged && isStarted();
    }

    /** Returns whether tasks remain. */
    private boolean runTasks(T state, long endNanos) {
        long consumedBytes = 0;
        boolean tasksRemain = false;
        long checkedBytes = 0;
        for (Task<T> task = queue.peek(); task != null; task = queue.peek()) {
            if (task.sizeBytes() == 0 || consumedBytes - checkedBytes >= BYTES_PER_CLOCK_READ) {
                checkedBytes = consumedBytes;
                if (System.nanoTime() >= endNanos) {
                    tasksRemain = true;
                    break;
                }
            }
            queue.remove().action().accept(state);
            consumedBytes += task.sizeBytes();
        }
        queuedBytes.addAndGet(-consumedBytes);
        return tasksRemain;
    }

    /** Returns when the next cycle is due, which is in the past if a task can run. */
    long getDueNanos() {
        if (!isStarted()) {
            return Long.MAX_VALUE;
        }
        return queue.isEmpty() ? deadlineNanos : Long.MIN_VALUE;
    }

    /** Returns {@link #getDueNanos}, and makes the next task until {@link #endWait} run the wake action. */
    long beginWait() {
        // A producer adds its task before it reads the flag, so either it sees the flag or this thread sees the task.
        awaitingInput.set(true);
        return getDueNanos();
    }

    void endWait() {
        awaitingInput.set(false);
    }
}
