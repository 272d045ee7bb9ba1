package io.sagaledger.consensus;

import java.util.ArrayList;
import java.util.List;

/**
 * Selects the replicas whose timers run at a tick. Up to 64 replicas run at every tick. More take turns, so that an idle thread with hundreds of
 * replicas does not read all of their state from memory each time. Each replica still runs once in four tick intervals.
 */
public final class TickRotation {
    private static final int REPLICAS_PER_TICK = 64;
    private static final int MAX_TICKS_PER_ROUND = 4;

    private final long intervalNanos;
    private long lastTickNanos;
    private int nextIndex;
    private boolean roundComplete;

    public TickRotation(long intervalNanos, long nowNanos) {
        this.intervalNanos = intervalNanos;
        lastTickNanos = nowNanos;
    }

    /** Returns the part of {@code replicas} that is due. A late tick gets the parts of those that it replaces. */
    public <T> List<T> selectDueReplicas(List<T> replicas, long nowNanos) {
        int size = replicas.size();
        long roundNanos = intervalNanos * Math.clamp(Math.ceilDiv(size, REPLICAS_PER_TICK), 1, MAX_TICKS_PER_ROUND);
        long elapsedNanos = Math.clamp(nowNanos - lastTickNanos, intervalNanos, roundNanos);
        lastTickNanos = nowNanos;
        int count = (int) Math.ceilDiv(size * elapsedNanos, roundNanos);
        int start = count == size || nextIndex >= size ? 0 : nextIndex;
        nextIndex = start + count;
        roundComplete = nextIndex >= size;
        if (nextIndex <= size) {
            return replicas.subList(start, nextIndex);
        }
        nextIndex -= size;
        List<T> due = new ArrayList<>(replicas.subList(start, size));
        due.addAll(replicas.subList(0, nextIndex));
        return due;
    }

    /** Returns whether the last selection included the last replica, which is the time for work that needs all of them. */
    public boolean isRoundComplete() {
        return roundComplete;
    }
}
