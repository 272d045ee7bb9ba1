package io.sagaledger.simulator.runtime;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Virtual time and the one event queue that runs the whole cluster. Events of equal time run in scheduling order. */
public final class Scheduler {
    /** 20 s before midnight UTC, so that long runs cross the reset of the daily limits. */
    private static final long WALL_ORIGIN_MILLIS = 1_798_761_580_000L;

    private record Event(long timeNanos, long sequence, Runnable task) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeNanos != other.timeNanos
                    ? Long.compare(timeNanos, other.timeNanos)
                    : Long.compare(sequence, other.sequence);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowNanos;
    private long skippedWallMillis;
    private long eventCount;

    public long getNowNanos() {
        return nowNanos;
    }

    /** Returns the true wall time, from which the nodes' clocks deviate. */
    public long getWallMillis() {
        return WALL_ORIGIN_MILLIS + skippedWallMillis + nowNanos / MILLISECOND;
    }

    /** Advances the true wall time without running events, so that a scenario can reach the retention period. */
    public void skipWallTime(long durationMillis) {
        skippedWallMillis += durationMillis;
    }

    public long getEventCount() {
        return eventCount;
    }

    public void scheduleTask(long delayNanos, Runnable task) {
        events.add(new Event(nowNanos + delayNanos, eventCount++, task));
    }

    public void runFor(long durationNanos) {
        runUntil(() -> false, durationNanos);
    }

    /** Runs events until {@code condition} holds, and returns false if {@code timeoutNanos} passes first. */
    public boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
        long deadlineNanos = nowNanos + Math.max(0, timeoutNanos);
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.element().timeNanos() > deadlineNanos) {
                nowNanos = deadlineNanos;
                return false;
            }
            Event event = events.remove();
            nowNanos = event.timeNanos();
            event.task().run();
        }
        return true;
    }
}
