package io.sagaledger.gateway.http;

import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Detects that an event loop was paused, as with its whole process, or that the node had no quorum. Confined to that event loop. */
public final class InterruptionMonitor implements AutoCloseable {
    private static final long TICK_INTERVAL_MILLIS = 50;

    /** Shorter delays are routine on a busy machine. */
    private static final long MIN_INTERRUPTION_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final BooleanSupplier hasQuorum;
    private final Future<?> timer;
    private long tickCount;
    private long lastTickNanos = System.nanoTime();
    private long previousTickNanos = lastTickNanos;

    /** Initially before the start of every event loop, because a connection inherits a time from the one that accepts it. */
    private long interruptionNanos = lastTickNanos - TimeUnit.HOURS.toNanos(1);

    public InterruptionMonitor(EventExecutor eventLoop, BooleanSupplier hasQuorum) {
        this.hasQuorum = hasQuorum;
        timer = eventLoop.scheduleWithFixedDelay(
                this::onTick, TICK_INTERVAL_MILLIS, TICK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void onTick() {
        long nowNanos = System.nanoTime();
        if (nowNanos - lastTickNanos >= MIN_INTERRUPTION_NANOS) {
            interruptionNanos = nowNanos;
        } else if (!hasQuorum.getAsBoolean() && nowNanos - interruptionNanos > MIN_INTERRUPTION_NANOS) {
            // Recent input is left to the router, because its own shard may have a quorum.
            interruptionNanos = nowNanos - MIN_INTERRUPTION_NANOS;
        }
        previousTickNanos = lastTickNanos;
        lastTickNanos = nowNanos;
        tickCount++;
    }

    /** The event loop polls all of its sockets at least once between two ticks. */
    long getTickCount() {
        return tickCount;
    }

    /** Returns the time of the last tick but one. */
    long getPreviousTickNanos() {
        return previousTickNanos;
    }

    boolean wasInterruptedAfter(long timeNanos) {
        // After a pause, the event loop can read its sockets before it runs the next tick.
        return interruptionNanos - timeNanos > 0 || System.nanoTime() - lastTickNanos >= MIN_INTERRUPTION_NANOS;
    }

    @Override
    public void close() {
        timer.cancel(false);
    }
}
