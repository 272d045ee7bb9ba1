package io.sagaledger.simulator.runtime;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** A thread with a FIFO input queue. After a random delay it runs the queued inputs as one batch, and then flushes. */
public final class EventLoop implements Executor {
    private final TaskGroup thread;
    private final LongSupplier monotonicNanos;
    private final long typicalDelayNanos;
    private final ArrayDeque<Runnable> inputs = new ArrayDeque<>();
    private LongSupplier flush = () -> Long.MAX_VALUE;
    private long wakeUpNanos = Long.MAX_VALUE;
    private long wakeUpGeneration;

    public EventLoop(TaskGroup thread, LongSupplier monotonicNanos, long typicalDelayNanos) {
        this.thread = thread;
        this.monotonicNanos = monotonicNanos;
        this.typicalDelayNanos = typicalDelayNanos;
    }

    /** Starts the loop. {@code flush} returns the monotonic time at which it must run again. */
    public void startLoop(LongSupplier flush) {
        this.flush = flush;
        scheduleWakeUp(monotonicNanos.getAsLong());
    }

    @Override
    public void execute(Runnable input) {
        inputs.add(input);
        if (inputs.size() == 1) {
            scheduleWakeUp(monotonicNanos.getAsLong());
        }
    }

    private void scheduleWakeUp(long deadlineNanos) {
        long nowNanos = monotonicNanos.getAsLong();
        long timeNanos = Math.max(deadlineNanos, nowNanos) + thread.generateDelayNanos(typicalDelayNanos);
        if (timeNanos < wakeUpNanos) {
            wakeUpNanos = timeNanos;
            long generation = ++wakeUpGeneration;
            thread.scheduleTask(timeNanos - nowNanos, () -> {
                if (generation == wakeUpGeneration) {
                    runBatch();
                }
            });
        }
    }

    private void runBatch() {
        wakeUpNanos = Long.MAX_VALUE;
        for (int remaining = inputs.size(); remaining > 0 && thread.isAlive(); remaining--) {
            inputs.remove().run();
        }
        if (thread.isAlive()) {
            long deadlineNanos = flush.getAsLong();
            scheduleWakeUp(inputs.isEmpty() ? deadlineNanos : Long.MIN_VALUE);
        }
    }
}
