package io.sagaledger.replica.ownership;

import io.sagaledger.replica.machine.MachineRequest;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the updates that reach an owner at the start of its epoch by their {@linkplain MachineRequest#getFenceDeadlineMillis deadlines}. The
 * updates that have waited for the takeover arrive in the order of their sites' distances, and the state machine refuses an overtaken one.
 */
final class TakeoverQueue {
    /** Covers the time in which the most distant replica learns of the epoch and forwards its writes. */
    static final long DURATION_NANOS = 500_000_000;

    /** An update with less time until its deadline does not wait, so that it is still logged in time. */
    static final long MIN_REMAINING_MILLIS = 1_000;

    static final int MAX_COUNT = 4_096;

    /** Exceeds the interval between ticks. A longer interval is a stall, in which the owner receives nothing, and extends the duration. */
    static final long MAX_INTERVAL_NANOS = 100_000_000;

    private record Update(long deadlineMillis, long arrivalIndex, ForwardedWrite write) {}

    private final PriorityQueue<Update> updates = new PriorityQueue<>(
            Comparator.comparingLong(Update::deadlineMillis).thenComparingLong(Update::arrivalIndex));
    private long arrivalCount;
    private long remainingNanos = DURATION_NANOS;
    private long lastNanos;

    TakeoverQueue(long epochStartNanos) {
        lastNanos = epochStartNanos;
    }

    /** Precedes the other calls, and runs at least once per tick while the queue {@link #isActive}. */
    void advanceTime(long nowNanos) {
        remainingNanos -= Math.min(nowNanos - lastNanos, MAX_INTERVAL_NANOS);
        lastNanos = nowNanos;
    }

    /** Returns whether a copy of {@code forwarded} was queued. */
    boolean tryAddWrite(ForwardedWrite forwarded) {
        if (!isActive()) {
            return false;
        }
        long deadlineMillis = forwarded.getWrite().getFenceDeadlineMillis();
        return deadlineMillis != MachineRequest.NOT_FENCED
                && updates.add(new Update(deadlineMillis, arrivalCount++, forwarded.copy()));
    }

    boolean isActive() {
        return remainingNanos > 0 || !updates.isEmpty();
    }

    /** Removes and returns the update with the earliest deadline if its wait has ended, and otherwise returns null. */
    @Nullable
    ForwardedWrite pollDueWrite(long clusterTimeMillis) {
        Update first = updates.peek();
        boolean isDue = first != null
                && (remainingNanos <= 0
                        || updates.size() > MAX_COUNT
                        || first.deadlineMillis() - clusterTimeMillis < MIN_REMAINING_MILLIS);
        return isDue ? updates.remove().write() : null;
    }
}
