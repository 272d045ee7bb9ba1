package io.sagaledger.gateway.http;

import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Detects that an event loop was paused, as with its whole process, or that the node had no quorum. Confined to that event loop. */
public final class InterruptionMonitor implements AutoCloseable {
    private static final long TICK_INTERVAL_MILLIS = 50;

    /** Shorter delays are routine on a busy machine. */
    private static final long MIN_INTERRUPTION_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The time between two ticks from which the event loop counts as stalled. */
    private static final long MIN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(3 * TICK_INTERVAL_MILLIS);

    /** It takes two further ticks to show that a socket was empty after a stall. They follow at once, so that new input soon counts as new. */
    private static final int FAST_TICK_COUNT = 2;

    private static final long FAST_TICK_INTERVAL_MILLIS = 1;

    /** Half of the 1,024 sockets that one poll reports at least. The other half is for sockets that are only writable. */
    private static final int MAX_ACTIVE_CHANNELS_PER_TICK = 512;

    private final BooleanSupplier hasQuorum;
    private final EventExecutor eventLoop;
    private volatile boolean closed;
    private int remainingFastTickCount;
    private long tickCount;
    private int activeChannelCount;
    private long completePollTick;
    private long lastTickNanos = System.nanoTime();
    private long previousTickNanos = lastTickNanos;
    private long completePollNanos = lastTickNanos;

    /** Initially before the start of every event loop, because a connection inherits a time from the one that accepts it. */
    private long interruptionNanos = lastTickNanos - TimeUnit.HOURS.toNanos(1);

    private long stallEndNanos = interruptionNanos;

    public InterruptionMonitor(EventExecutor eventLoop, BooleanSupplier hasQuorum) {
        this.hasQuorum = hasQuorum;
        this.eventLoop = eventLoop;
        scheduleTick(TICK_INTERVAL_MILLIS);
    }

    private void scheduleTick(long delayMillis) {
        if (!closed && !eventLoop.isShuttingDown()) {
            var _ = eventLoop.schedule(this::onTick, delayMillis, TimeUnit.MILLISECONDS);
        }
    }

    private void onTick() {
        long nowNanos = System.nanoTime();
        if (nowNanos - lastTickNanos >= MIN_INTERRUPTION_NANOS) {
            interruptionNanos = nowNanos;
        } else if (!hasQuorum.getAsBoolean() && nowNanos - interruptionNanos > MIN_INTERRUPTION_NANOS) {
            // Recent input is left to the router, because its own shard may have a quorum.
            interruptionNanos = nowNanos - MIN_INTERRUPTION_NANOS;
        }
        if (nowNanos - lastTickNanos >= MIN_STALL_NANOS) {
            stallEndNanos = nowNanos;
            remainingFastTickCount = FAST_TICK_COUNT;
        } else if (remainingFastTickCount > 0) {
            remainingFastTickCount--;
        }
        if (activeChannelCount <= MAX_ACTIVE_CHANNELS_PER_TICK) {
            completePollTick = tickCount;
            completePollNanos = lastTickNanos;
        }
        activeChannelCount = 0;
        previousTickNanos = lastTickNanos;
        lastTickNanos = nowNanos;
        tickCount++;
        scheduleTick(remainingFastTickCount > 0 ? FAST_TICK_INTERVAL_MILLIS : TICK_INTERVAL_MILLIS);
    }

    /** The event loop polls at least once between two ticks. */
    long getTickCount() {
        return tickCount;
    }

    /** Counts a channel for which a poll has reported an event. Call it once per channel and tick. */
    void recordActiveChannel() {
        activeChannelCount++;
    }

    /** Returns the latest tick that was followed, before the next one, by a poll that reported every readable socket. */
    long getCompletePollTick() {
        return completePollTick;
    }

    /** Returns the time of {@link #getCompletePollTick}. */
    long getCompletePollNanos() {
        return completePollNanos;
    }

    /** Returns the time of the last tick but one. */
    long getPreviousTickNanos() {
        return previousTickNanos;
    }

    boolean wasInterruptedAfter(long timeNanos) {
        // After a pause, the event loop can read its sockets before it runs the next tick.
        return interruptionNanos - timeNanos > 0 || System.nanoTime() - lastTickNanos >= MIN_INTERRUPTION_NANOS;
    }

    /** A stall counts only for {@code MIN_INTERRUPTION_NANOS}, because the backlog of a slowed batch can keep an early {@code timeNanos} indefinitely. */
    boolean wasStalledAfter(long timeNanos) {
        long nowNanos = System.nanoTime();
        return nowNanos - lastTickNanos >= MIN_STALL_NANOS
                || (stallEndNanos - timeNanos > 0 && nowNanos - stallEndNanos < MIN_INTERRUPTION_NANOS);
    }

    @Override
    public void close() {
        closed = true;
    }
}
