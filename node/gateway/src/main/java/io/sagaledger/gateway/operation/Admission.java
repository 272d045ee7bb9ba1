package io.sagaledger.gateway.operation;

import io.sagaledger.gateway.GatewayLimits;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.replica.machine.Principal;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits each participant's operation rate, outstanding operations and event streams on one node. A participant may
 * have at most as many operations outstanding as remain free, so there is always room for one that has fewer.
 */
public final class Admission {
    private static final int MAX_EVENT_STREAMS_PER_PARTICIPANT = 32;
    private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final int maxOutstandingOperations;
    private final long nanosPerOperation;
    private final ApiException rateExceeded;
    private final ApiException shareExceeded;
    private final AtomicInteger outstandingCount = new AtomicInteger();
    private final Map<Integer, Quota> quotas = new ConcurrentHashMap<>();

    public Admission(GatewayLimits limits) {
        maxOutstandingOperations = limits.maxOutstandingOperations();
        nanosPerOperation = BURST_NANOS / limits.participantOperationsPerSecond();
        rateExceeded = ApiException.of(
                ErrorCode.OVERLOADED,
                "the participant exceeds %d operations per second on this node"
                        .formatted(limits.participantOperationsPerSecond()));
        shareExceeded = ApiException.of(
                ErrorCode.OVERLOADED,
                "the caller exceeds its share of this node's %d outstanding operations"
                        .formatted(maxOutstandingOperations));
    }

    public Quota getQuota(Principal principal) {
        Quota quota = quotas.get(principal.participantId());
        return quota != null
                ? quota
                : quotas.computeIfAbsent(principal.participantId(), _ -> new Quota(!principal.isOperator()));
    }

    public int getOutstandingCount() {
        return outstandingCount.get();
    }

    /** The usage of one participant or of the operator. Thread-safe. */
    public final class Quota {
        private final boolean rateLimited;
        private final AtomicInteger operationCount = new AtomicInteger();
        private final AtomicInteger eventStreamCount = new AtomicInteger();
        /** When the admitted operations would have ended at exactly the rate limit (generic cell rate algorithm). */
        private final AtomicLong theoreticalArrivalNanos = new AtomicLong(Long.MIN_VALUE);

        private Quota(boolean rateLimited) {
            this.rateLimited = rateLimited;
        }

        /** Admits an operation, or throws a 429. */
        void acquireOperation(long nowNanos) {
            if (operationCount.get() >= maxOutstandingOperations - outstandingCount.get()) {
                throw shareExceeded;
            }
            if (rateLimited && !tryConsumeRate(nowNanos)) {
                throw rateExceeded;
            }
            operationCount.incrementAndGet();
            outstandingCount.incrementAndGet();
        }

        void releaseOperation() {
            operationCount.decrementAndGet();
            outstandingCount.decrementAndGet();
        }

        /** Admits an event stream, or throws a 429. */
        public void acquireEventStream() {
            if (eventStreamCount.incrementAndGet() > MAX_EVENT_STREAMS_PER_PARTICIPANT) {
                releaseEventStream();
                throw ApiException.of(
                        ErrorCode.OVERLOADED,
                        "the caller has %d event streams open on this node"
                                .formatted(MAX_EVENT_STREAMS_PER_PARTICIPANT));
            }
        }

        public void releaseEventStream() {
            eventStreamCount.decrementAndGet();
        }

        private boolean tryConsumeRate(long nowNanos) {
            while (true) {
                long previousNanos = theoreticalArrivalNanos.get();
                long nextNanos = Math.max(previousNanos, nowNanos) + nanosPerOperation;
                if (nextNanos - nowNanos > BURST_NANOS) {
                    return false;
                }
                if (theoreticalArrivalNanos.compareAndSet(previousNanos, nextNanos)) {
                    return true;
                }
            }
        }
    }
}
