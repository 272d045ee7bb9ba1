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

    private record Update(long deadlineMillis, long arrivalIndex, ForwardedWrite write) {}

    private final long endNanos;
    private final PriorityQueue<Update> updates = new PriorityQueue<>(
            Comparator.comparingLong(Update::deadlineMillis).thenComparingLong(Update::arrivalIndex));
    private long arrivalCount;

    TakeoverQueue(long epochStartNanos) {
        endNanos = epochStartNanos + DURATION_NANOS;
    }

    /** Returns whether a copy of {@code forwarded} was queued. */
    boolean tryAddWrite(ForwardedWrite forwarded, long nowNanos) {
        if (nowNanos >= endNanos && updates.isEmpty()) {
            return false;
        }
        long deadlineMillis = forwarded.getWrite().getFenceDeadlineMillis();
        return deadlineMillis != MachineRequest.NOT_FENCED
                && updates.add(new Update(deadlineMillis, arrivalCount++, forwarded.copy()));
    }

    boolean isEmpty() {
        return updates.isEmpty();
    }

    /** Removes and returns the update with the earliest deadline if its wait has ended, and otherwise returns null. */
    @Nullable
    ForwardedWrite pollDueWrite(long nowNanos, long clusterTimeMillis) {
        Update first = updates.peek();
        boolean isDue = first != null
                && (nowNanos >= endNanos
                        || updates.size() > MAX_COUNT
                        || first.deadlineMillis() - clusterTimeMillis < MIN_REMAINING_MILLIS);
        return isDue ? updates.remove().write() : null;
    }
}
