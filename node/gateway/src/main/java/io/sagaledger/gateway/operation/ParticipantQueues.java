package io.sagaledger.gateway.operation;

import io.sagaledger.gateway.GatewayLimits;
import io.sagaledger.replica.machine.Principal;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/** The {@link ParticipantQueue} of each participant that has used this node. Thread-safe. */
public final class ParticipantQueues {
    private static final long RANKING_INTERVAL_NANOS = 50_000_000;

    private final GatewayLimits limits;
    private final LongSupplier nanoClock;
    private final AtomicInteger outstandingCount = new AtomicInteger();
    private final Map<Integer, ParticipantQueue> queuesByParticipantId = new ConcurrentHashMap<>();
    private volatile long nextRankingNanos = Long.MIN_VALUE;
    private volatile int maxOutstandingCount;

    public ParticipantQueues(GatewayLimits limits, LongSupplier nanoClock) {
        this.limits = limits;
        this.nanoClock = nanoClock;
    }

    public ParticipantQueue getQueue(Principal principal) {
        return getQueue(principal.participantId());
    }

    public ParticipantQueue getQueue(int participantId) {
        ParticipantQueue queue = queuesByParticipantId.get(participantId);
        return queue != null
                ? queue
                : queuesByParticipantId.computeIfAbsent(
                        participantId,
                        _ -> new ParticipantQueue(this, participantId == Principal.OPERATOR.participantId(), limits));
    }

    /** Passes each participant's id and queue to {@code action}. */
    public void forEachQueue(BiConsumer<Integer, ParticipantQueue> action) {
        queuesByParticipantId.forEach(action);
    }

    public int getOutstandingCount() {
        return outstandingCount.get();
    }

    /** Returns the most operations that one participant has recently had outstanding. */
    int getMaxOutstandingCount() {
        long nowNanos = getNanoTime();
        if (nowNanos >= nextRankingNanos) {
            nextRankingNanos = nowNanos + RANKING_INTERVAL_NANOS;
            maxOutstandingCount = queuesByParticipantId.values().stream()
                    .mapToInt(ParticipantQueue::getOutstandingCount)
                    .max()
                    .orElse(0);
        }
        return maxOutstandingCount;
    }

    int getFreeOperationCount() {
        return limits.maxOutstandingOperations() - outstandingCount.get();
    }

    void addOutstandingOperations(int delta) {
        outstandingCount.addAndGet(delta);
    }

    long getNanoTime() {
        return nanoClock.getAsLong();
    }
}
